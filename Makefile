# Each target installs the Debian packages that it needs, if they are missing.
#
# RocksDB takes minutes to compile, and Cargo compiles it again whenever the profile or any feature
# below it changes. So every command uses one profile, names the whole workspace, and includes a
# kind of target that brings in the dev-dependencies' features.
ALL := --release --locked --workspace

.PHONY: build demo test test-ops lint reference fuzz setup

## build: target/release/larkspur and target/release/larkspur-lab
build: setup
	cargo build $(ALL) --bins --examples

## demo: a join on a small live network
demo: build
	target/release/larkspur-lab run scenarios/demo.toml

## test: every test
test: build
	cargo test $(ALL)
	target/release/examples/embed

## test-ops: a join watched by Prometheus and Chromium
test-ops: build
	@scripts/need chromium curl jq prometheus
	ops/test

## reference: docs/commands.md, after a change to the command line
reference: build
	target/release/larkspur reference > docs/commands.md

## fuzz: every fuzzer for 20 minutes, or for FUZZ_SECONDS
fuzz: setup
	scripts/fuzz $(FUZZ_SECONDS)

## lint: formatting, clippy and the API documents, with warnings denied
lint: setup
	cargo fmt --all --check
	cargo clippy $(ALL) --all-targets -- -D warnings
	cp Cargo.lock fuzz/ && cd fuzz && cargo fmt --check && cargo clippy --release -- -D warnings
	RUSTDOCFLAGS="-D warnings" cargo doc $(ALL) --no-deps --lib --examples

setup:
	@scripts/need g++ libclang-dev
