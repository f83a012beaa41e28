"""S5: A DELETE of 24,000 rows with keys of 8 KB fails with 40001, "timed out waiting for a checker", although nothing else runs (L20).

Promise: D36 (with no fault and no overload, a single statement needs no retry). Its 192 MB are within the limit of a transaction.
Cause: not traced. The checker stops answering while it works through the keys.
SEEN It holds with CONTROL=1, which deletes the same rows in 24 statements.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long, takes gigabytes, judges a time.
from rig import *

with cluster(gateways=1, journals=1, checkers=1) as c:
    session = Session(c.url)
    session.must("CREATE TABLE pages (url text PRIMARY KEY, site int)")
    for site in range(24):
        session.must(f"INSERT INTO pages SELECT md5(g || '-{site}') || repeat('x', 8000), {site} FROM generate_series(1, 1000) g")
    time.sleep(8)
    assert c.healthy()
    for last in range(24) if os.environ.get("CONTROL") else [23]:
        expect(session(f"DELETE FROM pages WHERE site <= {last}"), 1000, 24000, what=f"the delete ({session.complaint[:100]})")
