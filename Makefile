# All tests that need RocksDB use the release profile, so that it is compiled only once.

TARGET = $(or $(CARGO_TARGET_DIR),target)

.PHONY: build dist package train demo test stories scenes test-sql test-losses test-slow-bugs check-promises lint audit simulate mutants

build:
	@scripts/install-packages build
	scripts/build
	install -D "$(TARGET)/dist/ledgerline" "$(TARGET)/release/ledgerline"

# The same binary is in target/dist.
dist: build

# Leaves a .deb and a .tar.gz in target/package.
package: build
	@scripts/install-packages package
	scripts/package

# Records anew the profile that guides scripts/build.
train:
	@scripts/install-packages bugs
	scripts/train

demo: build
	target/release/ledgerline demo

test: lint
	scripts/run-tests

# The SQL stories, built incrementally and without RocksDB. tests/stories/README.md explains ONLY, ON and WITH.
stories:
	$(if $(ON),tests/clients/python tests/stories/on $(ON)) \
		cargo test --profile quick --locked --package stories --test corpus -- $(ONLY) $(WITH)

# Fresh scenes of concurrent transactions, for SECONDS. Each failure is shrunk, and written as a story in target/failures.
SECONDS = 600

scenes:
	cargo test --release --locked --package stories --test scenes -- --seed $$(date +%s)000 --count 100000000 \
		--seconds $(SECONDS) --threads $$(nproc) --stories "$(abspath $(TARGET))/failures"

# SQL's tests in Rust, built in the same way. TEST picks tests by name.
test-sql:
	cargo test --profile quick --locked --package session --test sql -- $(TEST)

# Of the slow tests, those of lost data and security holes whose verdict needs no luck, and the fuzzers of concurrent writes.
test-losses: build
	tests/bugs/run --slow --only-long --class S1,S3
	tests/clients/python tests/generators fuzz-outcomes schema-stress integrity

# The reproductions that take long, judge a time, take gigabytes or depend on a race. Give them an idle machine.
test-slow-bugs: build
	cargo build --release --locked --package simulator --bin simulator
	tests/bugs/run --slow
	tests/clients/python tests/generators fuzz-outcomes schema-stress integrity

PROMISES = --seconds 700

# A recorder that shares no code with the database, and a verdict for each promise. Give it eight idle cores.
check-promises: build
	@scripts/install-packages bugs
	tests/clients/python tests/promises/check $(PROMISES)

lint:
	@scripts/install-packages test
	scripts/list-known-issues --check
	scripts/lint-python
	tests/clients/python scripts/check-links
	scripts/check-layers
	cargo fmt --all --check
	cargo clippy --release --locked --workspace --all-targets -- --deny warnings

# It needs the network, for the advisories.
audit:
	@cargo deny --version >/dev/null 2>&1 || cargo install --locked cargo-deny
	cargo deny --locked check

SEEDS = 100000

simulate:
	cargo run --release --locked --package simulator -- --seeds $(SEEDS) --paths

mutants:
	cargo run --release --locked --package simulator --bin mutants
