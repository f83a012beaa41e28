"""S5: With the variables that docs/backup.md names, a backup to an `http://` endpoint fails with "URL scheme is not allowed". Nothing names `AWS_ALLOW_HTTP`, which it needs (L26).

Promise: docs/backup.md (set the two keys, and `AWS_REGION` or `AWS_ENDPOINT`).
Cause: the library refuses plain HTTP by default, and its error is passed on. To refuse is sound, so an error that names the variable holds too.
Seen in 3 of 3 runs, and 0.4.0 has it too. It holds with CONTROL=1, which sets the variable.
"""
from _bucket import *

with cluster(gateways=1, journals=1, checkers=1) as c:
    bucket = Bucket()
    if not os.environ.get("CONTROL"):
        del bucket.environment["AWS_ALLOW_HTTP"]
    backup = bucket.start("backup", "--dir", c.folder, "--to", "s3://bucket/monday")
    said = backup.communicate(timeout=120)[0]
    if backup.returncode and "AWS_ALLOW_HTTP" not in said:
        raise Bug(f"the backup failed, and named no remedy: {said}")
