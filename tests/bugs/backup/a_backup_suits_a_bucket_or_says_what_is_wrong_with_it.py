"""S5: `s3:/bucket` is taken for a folder on this machine, a bucket with Object Lock takes no backup, and a missing bucket or right is misreported.

Promise: docs/backup.md. The mock answers as Amazon's documentation says.
"""
import base64
import hashlib

import _bucket
from rig import *

usual = {name: getattr(_bucket.Handler, name) for name in ("do_PUT", "do_GET", "answer")}


def locked(self):
    if not self.headers["x-amz-checksum-sha256"]:
        self.rfile.read(int(self.headers["Content-Length"]))
        return self.answer(400, b"<Error><Code>InvalidRequest</Code><Message>Content-MD5 OR x-amz-checksum- HTTP header is required</Message></Error>")
    checksums[self.name()] = self.headers["x-amz-checksum-sha256"]
    usual["do_PUT"](self)


def run(*words, **quirks):
    for name, method in (usual | quirks).items():
        setattr(_bucket.Handler, name, method)
    command = bucket.start(*words)
    return command.communicate(timeout=60)[0], command.returncode


bucket, checksums = _bucket.Bucket(), {}
with cluster() as c, contextlib.chdir(c.folder.parent):
    backup = "backup", "--dir", c.folder, "--to"
    mistyped, is_locked = run(*backup, "s3:/bucket/monday"), run(*backup, "s3://bucket/monday", do_PUT=locked)
    unlisted = run(*backup, "s3://bucket/tuesday", answer=lambda self, status, *rest, **headers: usual["answer"](self, 403 if status == 404 else status, *rest, **headers))
    absent = run("restore", "--check", "--from", "s3://bucket/monday", do_GET=lambda self: self.answer(404, b"<Error><Code>NoSuchBucket</Code></Error>"))
    expect_all((f"one slash ({mistyped})", (mistyped[1], os.path.exists("s3:")), (1, False)),
               (f"Object Lock ({is_locked})", (is_locked[1], run("restore", "--check", "--from", "s3://bucket/monday")[1]), (0, 0)),
               ("whether the checksums are right", checksums == {name: base64.b64encode(hashlib.sha256(it).digest()).decode() for name, it in bucket.files.items()}, True),
               (f"no right to list ({unlisted})", (unlisted[1], "s3:ListBucket" in unlisted[0]), (1, True)),
               (f"no bucket ({absent})", (absent[1], "no such bucket" in absent[0]), (1, True)))
