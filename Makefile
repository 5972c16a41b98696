# Each target installs the Debian packages that it needs, if they are missing.
#
# RocksDB takes minutes to compile, and Cargo compiles it again whenever the profile or any feature
# below it changes. So every command uses one profile, names the whole workspace, and includes a
# kind of target that brings in the dev-dependencies' features.
ALL := --release --locked --workspace

.PHONY: build test fuzz lint setup

## build: target/release/larkspur and target/release/larkspur-lab
build: setup
	cargo build $(ALL) --bins --examples

## test: every test
test: build
	cargo test $(ALL)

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
