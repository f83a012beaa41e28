"""S2: an export that fails at its last write deletes its tables but leaves `export.json`, which tells the jobs that wait for it that the export is whole.

The store takes that file, but answers 500, as S3 may, and so to the retries of the next few seconds.

Promise: D77 (`export.json` exists only if the export is whole), D349 (an export that fails deletes what it wrote).

Cause: `export` (crates/operate/extract/src/export.rs) takes a request that has failed for one that did nothing. It clears only the tables' folders.

Seen: 3 of 3. Control: CONTROL=1 fails the same requests, and stores none of them.
"""
# Expected to fail until its bug is fixed.
import re

from rig import *
from _bucket import *


class Store(Handler):
    def do_POST(self):
        """Deletes the listed files."""
        names = re.findall("<Key>(.*?)</Key>", self.rfile.read(int(self.headers["Content-Length"])).decode())
        for name in names:
            self.server.bucket.files.pop(name, None)
        self.answer(200, f"<DeleteResult>{''.join(f'<Deleted><Key>{name}</Key></Deleted>' for name in names)}</DeleteResult>".encode())


with cluster(gateways=1) as c:
    Session(c.url).must("CREATE TABLE orders AS SELECT 1 AS id")
    first = iter([] if os.environ.get("CONTROL") else ["500 after storing"])
    bucket = Bucket(lambda method, name: next(first, "500") if name.endswith("export.json") else None)
    bucket.server.RequestHandlerClass = Store
    print(bucket.start("export", "--dir", c.folder, "--to", "s3://bucket/monday").communicate()[0], list(bucket.files))
    expect(list(bucket.files) == ["monday/export.json"], False, what="whether export.json is there without its table")
