# Everything uses the release profile, so that RocksDB is compiled only once.

.PHONY: build demo test lint

build:
	@scripts/install-packages build
	cargo build --release --locked --workspace

demo: build
	target/release/ledgerline demo

test: lint
	cargo test --release --locked --workspace

lint:
	@scripts/install-packages test
	cargo fmt --all --check
	cargo clippy --release --locked --workspace --all-targets -- --deny warnings
