# Each target installs the Debian packages that it needs, if they are missing.
#
# Cargo compiles a crate again whenever the profile or any feature below it
# changes. So every command uses one profile and names the whole workspace, and the lab
# turns on the features that tests need.
ALL := --release --locked --workspace

CLIENTS := testing/interop/clients

# For `larkspur --version`. Set it yourself to build from an archive.
BUILD_COMMIT ?= $(shell git describe --always --dirty --abbrev=10 --exclude '*' 2>/dev/null || echo unknown)
export BUILD_COMMIT := $(BUILD_COMMIT)

.PHONY: build build-tests demo test test-quick test-tutorial test-ops package test-package image test-image interop outside build-releases outside-upgrades bench-geth bench-follow bench-reads lint doc reference fuzz setup setup-go setup-js

## build: target/release/larkspur and target/release/larkspur-lab
build: setup
	cargo build $(ALL) --bins --examples

## demo: a join on a small live network
demo: setup
	cargo build $(ALL) --bins
	target/release/larkspur-lab run testing/scenarios/demo.toml

## test: every test; those with namespaces or volumes need root, and otherwise say so
test: build-tests
	@scripts/need jq xz-utils
	@[ "$$(id -u)" != 0 ] || scripts/need bindfs e2fsprogs iproute2 mount nftables strace
	scripts/test all
	cargo test $(ALL) --doc
	target/release/examples/ledger

## test-quick: the tests that are worth running after each edit; under a minute once built
test-quick: build-tests
	@scripts/need jq xz-utils
	scripts/test quick

# In one command, since the programs and the tests each end with a few large crates on a few cores.
build-tests: setup
	cargo build $(ALL) --bins --examples --tests

## test-tutorial: the commands of docs/running/tutorial.md and the README's first example, as they are written
test-tutorial: build setup-js
	@scripts/need curl iproute2
	scripts/tutorial

## test-ops: a join watched by Prometheus, Chromium and a terminal, with every query of ops/; Debian's Prometheus starts a service
test-ops: build
	@scripts/need chromium curl jq prometheus tmux
	ops/test

## package: a Debian package, in dist/
package: build
	@scripts/need build-essential debhelper
	packaging/build

## test-package: that package, installed and put through a join; needs root
test-package: package
	@scripts/need curl git iproute2 jq lintian man-db procps strace systemd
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

## outside-upgrades: the same for networks in which each release is replaced by this program
outside-upgrades: build build-releases setup-go
	@scripts/need e2fsprogs mount
	$(OWN_MOUNTS) scripts/upgrades play $(OUTSIDE)

build-releases: setup
	scripts/upgrades build

## bench: joins in many scenarios, three times each; cases and flags go in BENCH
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

## reference: docs/reference/commands.md, after a change to the command line
reference: build
	target/release/larkspur reference > docs/reference/commands.md

## fuzz: every fuzzer for 20 minutes, or for FUZZ_SECONDS
fuzz: setup
	scripts/fuzz $(FUZZ_SECONDS)

# The scripts whose first line names this interpreter.
scripts_in = $(shell grep -rlE '^.!/.*$(1)$$' .ci ops packaging scripts)

## lint: the documents' links, the API documents, and each language's linter, with warnings denied
lint: setup setup-js doc
	@scripts/need flake8 python3 shellcheck
	scripts/links
	shellcheck --severity=warning --external-sources $(call scripts_in,sh) ops/checks.sh
	flake8 --max-line-length=130 $(call scripts_in,python3)
	$(CLIENTS)/node_modules/.bin/eslint --config $(CLIENTS)/eslint.config.js --max-warnings 0 crates $(CLIENTS)
	cargo fmt --all --check
	cargo clippy $(ALL) --all-targets -- -D warnings
	cp Cargo.lock testing/fuzz/ && cd testing/fuzz && cp manifest.toml Cargo.toml && cargo fmt --check && cargo clippy --release -- -D warnings

## doc: the API documents, in target/doc
doc: setup
	RUSTDOCFLAGS="-D warnings" cargo doc $(ALL) --no-deps --lib --examples

setup:
	@scripts/need gcc

setup-go:
	@command -v go >/dev/null || scripts/need golang-go

setup-js: $(CLIENTS)/node_modules/.package-lock.json

$(CLIENTS)/node_modules/.package-lock.json: $(CLIENTS)/package-lock.json
	@command -v npm >/dev/null || scripts/need nodejs npm
	cd $(CLIENTS) && npm ci --no-audit --no-fund --ignore-scripts
