"""S2: after `--cut-over --accept-schema-changes` no materialized view is filled, though the importer ends with "The import is finished."

One new partition in the source is enough to need that flag. The views of the first copy then fail with 55000 for good. One that was
made on both sides meanwhile, as docs/import.md asks, silently keeps old rows.

Promises: D375, D78.
Cause: `accept_schema_changes` in crates/operate/import/src/steps/cut_over.rs takes out the statements of `Stage::BeforeCopy`. So
`Trial::create` (schema/trial.rs) finds no `CREATE MATERIALIZED VIEW` for any refresh, and drops it without a word.
Seen 3 of 3. It holds with CONTROL=1, which makes the change before the import, and cuts over without the flag.
"""
# Expected to fail until its bug is fixed.
from _import import Import
from rig import *

is_control = bool(os.environ.get("CONTROL"))
NEWER = "CREATE MATERIALIZED VIEW newer AS SELECT count(*) FROM orders"

with postgres() as old, cluster() as new:
    source = Session(old.url)
    source.must("CREATE TABLE orders (id int PRIMARY KEY)", "INSERT INTO orders VALUES (1)",
                "CREATE MATERIALIZED VIEW older AS SELECT count(*) FROM orders", *[NEWER] * is_control)
    with Import(old.url, new.url) as moving:
        if not is_control:
            source.must(NEWER)
            Session(new.url).must("SET default_transaction_read_only = off", NEWER)
        source.must("INSERT INTO orders VALUES (2)", "REFRESH MATERIALIZED VIEW older", "REFRESH MATERIALIZED VIEW newer")
        assert moving.cut_over(*["--accept-schema-changes"] * (not is_control)) and moving.process.returncode == 0
    target = Session(new.url)
    expect_all(("the view of the first copy", target("TABLE older"), 2), ("the view that was made meanwhile", target("TABLE newer"), 2))
