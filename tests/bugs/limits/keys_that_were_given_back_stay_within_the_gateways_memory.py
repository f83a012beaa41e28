"""S4: Ten open transactions that hold one row each take a gateway far past `--gateway-memory`, if they have locked many long keys and rolled back to a savepoint. No statement is refused.

Promise: docs/limits.md, "the most that a gateway may use". It showed in 2 runs of 2.
It is a regression of 8ca24b49: the binary before it stays under a third of the limit. It takes no fault and no scale, and grows by 80 MB with each further session.
Cause, by reading: `Lease::given_back` (crates/commit/transaction/src/locks/checkers.rs) keeps up to 65,536 released keys until the transaction ends. That bounds their number but not their bytes, and nobody is charged for them.
A refusal for lack of memory holds. With CONTROL=1 each transaction ends.
"""
# Slow set: takes long.
from rig import *

LIMIT_MB = 512

with cluster(gateways=1, journals=1, checkers=1, gateway_memory=LIMIT_MB, gateway_cache=0) as c:
    [gateway], sessions = c.pids("gateway"), []
    Session(c.url).must("CREATE TABLE pages (address text PRIMARY KEY)", "INSERT INTO pages VALUES ('0')",
                        *(f"INSERT INTO pages SELECT n || repeat('x', 1000) FROM generate_series({first + 1}, {first + 10000}) n" for first in range(0, 60000, 10000)))
    for _ in range(10):
        sessions.append(session := Session(c.url))
        for step in "BEGIN", "SELECT FROM pages WHERE address = '0' FOR SHARE", "SAVEPOINT s":
            session(step)
        for digit in "123456789":
            session(f"SELECT count(*) FROM (SELECT FROM pages WHERE address >= '{digit}' AND address < '{chr(ord(digit) + 1)}' FOR UPDATE) locked")
            session("ROLLBACK TO s")
        if os.environ.get("CONTROL"):
            session("ROLLBACK")
    time.sleep(2)
    resident = int(Path(f"/proc/{gateway}/status").read_text().split("RssAnon:")[1].split()[0]) >> 10
    print(f"the gateway has {resident} MB")
    if resident > LIMIT_MB:
        raise Bug(f"the gateway has {resident} MB, with a limit of {LIMIT_MB}")
