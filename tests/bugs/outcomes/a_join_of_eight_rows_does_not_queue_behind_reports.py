"""S5: beside long work and short statements, a join of eight rows by key takes many seconds. Its answer is right.

Promises: B6, D203. The join reads all 1,600 rows of a partitioned table, of which a few are long. That makes it a long statement,
and each of its further slices and lookups then waits for as long as the thread's other long work has run up debts.
"""
# Slow set: takes long, judges a time.
from rig import *

JOIN = "SELECT k, p FROM seats, numbers WHERE i BETWEEN 8 AND 15 AND k = i ORDER BY k"
REPORT = "SELECT count(*) FROM letters WHERE md5(body) < '8'"

with cluster(gateways=1, gateway_threads=1, gateway_cache=0) as c:
    reader, end = Session(c.url), time.monotonic() + 60
    reader.must("CREATE TABLE numbers (i int PRIMARY KEY)", "INSERT INTO numbers SELECT generate_series(0, 1599)",
                "CREATE TABLE seats (k int, p int, note text, PRIMARY KEY (k, p)) PARTITION BY LIST (p)",
                *(f"CREATE TABLE seats{p} PARTITION OF seats FOR VALUES IN ({p})" for p in range(2)),
                "INSERT INTO seats SELECT i, i % 2, repeat(md5(i::text), CASE WHEN i < 12 THEN 12000 ELSE 1 END) FROM numbers",
                "CREATE TABLE letters AS SELECT repeat(md5(i::text), 100) AS body FROM generate_series(1, 10000) i")

    def repeat(statement):
        session = Session(c.url)
        while time.monotonic() < end:
            session.rows(statement)

    others = [meanwhile(repeat, "SELECT i FROM numbers WHERE i = 1"), *(meanwhile(repeat, REPORT) for _ in range(20))]
    time.sleep(1)
    longest = 0
    for _ in range(5):
        reader.must("ANALYZE")
        began = time.monotonic()
        expect(reader.rows(JOIN), [(k, k % 2) for k in range(8, 16)], what="the join")
        longest = max(longest, time.monotonic() - began)
    end = 0
    [other.result() for other in others]
    print(f"the longest join took {longest:.3f} s")
    if longest > 2:
        raise Bug(f"a join of eight keys took {longest:.2f} s")
