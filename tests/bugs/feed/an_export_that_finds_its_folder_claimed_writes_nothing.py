"""S2: Two exports that have both found one folder empty both write to it, and both end with 0.

The store answers neither listing until it has both. Promise: D77.
"""
from _bucket import *
from rig import *

both_have_asked = threading.Barrier(2)


class Store(Handler):
    def answer(self, status, body=b"", **headers):
        if "list-type" in self.path:
            both_have_asked.wait(25)
        super().answer(status, body, **headers)


with cluster(gateways=1) as c:
    Session(c.url).must("CREATE TABLE orders AS SELECT 1 AS id")
    bucket = Bucket()
    bucket.server.RequestHandlerClass = Store
    exports = [bucket.start("export", "--dir", c.folder, "--to", "s3://bucket/monday") for _ in range(2)]
    expect(sorted(it.wait(60) for it in exports), [0, 1], what="how the two exports end")
