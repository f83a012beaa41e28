"""S5: on a busy machine, a DELETE of 2.6 million rows with no rival fails after a minute with 40001, "a lock was lost". At 95cb781 it committed.

Seen at f39ef41, in three runs of four on three shared cores. This one gives the whole cluster a single core, where it failed twice of twice. One of 1.3 million rows commits.
Cause: during the commit a checker loses its seat, perhaps because so many keys keep it from reporting. That now takes the rows' locks away.
Fix: have a checker judge a large footprint over several turns, or escalate so many locks to one on the table.
"""
# Slow set: takes long, takes gigabytes, depends on a race.
from rig import *

os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:1])
with cluster() as c:
    a = Session(c.url)
    a.must("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT generate_series(1, 2600000), 0")
    expect(a("DELETE FROM t WHERE id > 10"), 2599990, what="the rows deleted")
