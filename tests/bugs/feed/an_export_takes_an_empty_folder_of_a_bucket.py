"""S5: `export` calls an empty folder of a bucket "not empty", if it has the marker that a store's "Create folder" makes. `backup` takes it (L26).

Promise: docs/export.md and `export --help` (the target is an empty directory, or a prefix in a bucket).
Cause: the check for emptiness counts the empty object whose name is the prefix and a slash.
Seen in 3 of 3 runs, and 0.4.0 has it too. It holds with CONTROL=1, which makes no marker.
"""
from _bucket import *

with cluster(gateways=1, journals=1, checkers=1) as c:
    Session(c.url).must("CREATE TABLE orders AS SELECT 1 AS id")
    bucket = Bucket()
    if not os.environ.get("CONTROL"):
        bucket.files["monday/"] = b""
    export = bucket.start("export", "--dir", c.folder, "--to", "s3://bucket/monday")
    said = export.communicate(timeout=60)[0]
    expect(export.returncode, 0, what=f"the end of the export ({said.strip()})")
