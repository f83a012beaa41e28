"""S5: an export to `s3://BUCKET/münchen` says that its files are there, but stores them under `m%C3%BCnchen`, where no reader looks. So does one with a `~`.

Promise: D348 (an export has every table under the stated names), D77.

Cause: `Archive::open` (crates/operate/backup/src/archive.rs) turns the prefix into a path of `object_store` by `From<&str>`, which
percent-encodes it. `Path::parse` would keep it.

Seen: 3 of 3. Control: CONTROL=1 uses the prefix `munich`.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _bucket import *

with cluster(gateways=1) as c:
    Session(c.url).must("CREATE TABLE orders AS SELECT 1 AS id")

    def case(prefix):
        bucket = Bucket()
        export = bucket.start("export", "--dir", c.folder, "--to", f"s3://bucket/{prefix}")
        print(export.communicate()[0])
        return f"the summary of the export to {prefix}", [it for it in bucket.files if it.endswith(".json")], [f"{prefix}/export.json"] * (export.returncode == 0)

    expect_all(*map(case, ["munich"] if os.environ.get("CONTROL") else ["münchen", "sales~2027"]))
