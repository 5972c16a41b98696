# Each target installs the Debian packages that it needs, if they are missing.
#
# Cargo compiles a crate again whenever the profile or any feature below it
# changes. So every command uses one profile and names the whole workspace, and the lab
# turns on the features that tests need.
ALL := --release --locked --workspace

# For `larkspur --version`. Set it yourself to build from an archive.
BUILD_COMMIT ?= $(shell git describe --always --dirty --abbrev=10 --exclude '*' 2>/dev/null || echo unknown)
export BUILD_COMMIT := $(BUILD_COMMIT)

.PHONY: build demo test test-tutorial test-ops package test-package image test-image interop outside bench-geth bench-follow bench-reads lint doc reference fuzz setup setup-go setup-js

## build: target/release/larkspur and target/release/larkspur-lab
build: setup
	cargo build $(ALL) --bins --examples

## demo: a join on a small live network
demo: setup
	cargo build $(ALL) --bins
	target/release/larkspur-lab run testing/scenarios/demo.toml

## test: every test; the one that builds a network in namespaces needs root, and otherwise says so
test: build
	@scripts/need xz-utils
	@[ "$$(id -u)" != 0 ] || scripts/need iproute2 nftables strace
	cargo test $(ALL) -- --skip link::tests
	@# These watch how a link is shared in real time, which the simulator would disturb.
	cargo test $(ALL) --lib link::tests
	target/release/examples/embed

## test-tutorial: the commands of docs/running/tutorial.md and the README's fork, as they are written
test-tutorial: build setup-js
	@scripts/need curl iproute2
	scripts/tutorial

## test-ops: a join watched by Prometheus, Chromium and a terminal
test-ops: build
	@scripts/need chromium curl jq prometheus tmux
	ops/test

## package: a Debian package, in dist/
package: build
	@scripts/need build-essential debhelper
	packaging/build

## test-package: that package, installed and put through a join; needs root
test-package: package
	@scripts/need curl iproute2 jq lintian man-db strace systemd
	packaging/test

## image: an OCI image, in dist/
image: build
	@scripts/need binutils ca-certificates jq
	packaging/image

## test-image: that image, unpacked and put through a join; needs root
test-image: image
	@scripts/need curl iproute2 runc umoci yq
	packaging/test-image

## interop: tests against go-ethereum, Foundry, Hardhat, viem, ethers and EthereumJS
interop: build setup-go setup-js
	cd testing/interop && ! gofmt -l . | grep . && go vet ./... && go tool devp2p --version
	cd testing/interop && go test -count=1 -v .

# A container that starts meanwhile would copy the check's mounts and keep them alive, and a disk
# that had lost power would then come back dead.
OWN_MOUNTS = $(shell unshare --mount true 2>/dev/null && echo unshare --mount)

## outside: every promise, checked from outside under faults and attacks; flags go in OUTSIDE
outside: build setup-go
	@scripts/need e2fsprogs mount
	cd testing/outside && ! gofmt -l . | grep . && go vet . && $(OWN_MOUNTS) go run . $(OUTSIDE)

## bench: the joins of docs/results/speed.md, three times each; cases and flags go in BENCH
bench: build
	@scripts/need python3
	scripts/bench $(BENCH)

## bench-geth: joins and heals by go-ethereum and by Larkspur, side by side; flags go in BENCH
bench-geth: build setup-go
	cd testing/interop && go run ./bench $(BENCH)

## bench-follow: what it costs to follow go-ethereum; flags go in BENCH
bench-follow: build setup-go
	cd testing/interop && go run ./follow $(BENCH)

## bench-reads: calls a second of go-ethereum and of Larkspur, on one core; flags go in BENCH
bench-reads: build setup-go setup-js
	cd testing/interop && go run ./reads $(BENCH)

## reference: docs/running/commands.md, after a change to the command line
reference: build
	target/release/larkspur reference > docs/running/commands.md

## fuzz: every fuzzer for 20 minutes, or for FUZZ_SECONDS
fuzz: setup
	scripts/fuzz $(FUZZ_SECONDS)

## lint: the documents' links, formatting, clippy and the API documents, with warnings denied
lint: setup doc
	@scripts/need python3
	scripts/links
	cargo fmt --all --check
	cargo clippy $(ALL) --all-targets -- -D warnings
	cp Cargo.lock testing/fuzz/ && cd testing/fuzz && cargo fmt --check && cargo clippy --release -- -D warnings

## doc: the API documents, in target/doc
doc: setup
	RUSTDOCFLAGS="-D warnings" cargo doc $(ALL) --no-deps --lib --examples

setup:
	@scripts/need gcc

setup-go:
	@command -v go >/dev/null || scripts/need golang-go

setup-js: testing/interop/clients/node_modules/.package-lock.json

testing/interop/clients/node_modules/.package-lock.json: testing/interop/clients/package-lock.json
	@command -v npm >/dev/null || scripts/need nodejs npm
	cd testing/interop/clients && npm ci --no-audit --no-fund --ignore-scripts
