"""S5: an INSERT ... RETURNING that fitted within `statement_memory_limit` on 95cb781 fails with 53200 on 5f342bb5.

With 64 MB, the most narrow rows fell from about 121,000 to about 105,000.
"""
from rig import *

ROWS = 118_000

with cluster(gateways=1) as c:
    session = Session(c.url)
    session.must("CREATE TABLE t (id int PRIMARY KEY)", "SET statement_memory_limit = '64MB'", "SET ledgerline.patient_reads = on", "BEGIN")
    answer = session.rows(f"INSERT INTO t SELECT n FROM generate_series(1, {ROWS}) n RETURNING id")
    assert answer != "40001", session.complaint
    expect(answer if isinstance(answer, str) else len(answer), ROWS, what="the rows returned")
