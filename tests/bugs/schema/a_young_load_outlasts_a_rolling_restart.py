"""S5: `restart --keep-gateways` fails a load with no rival with 40001, "snapshot too old", if the load is under half a minute old.

D41, D40 and D11. docs/sql/bulk-loads.md: "A load survives the failure of any process but its own gateway". The restart takes one
process at a time, each once the cluster is healthy. The runbook admits that a snapshot is saved only when it is half a minute old, but
no known issue says that a planned restart ends the younger ones. Nothing is lost.

Cause, by reading: restart.rs waits only for health before it stops the next store. A restarted store has no unsaved snapshot, so
after the third nobody has it.

It showed in 3 of 3 runs, and 0.4.0 has it too. With CONTROL=1 there is no restart, and the load commits.
"""
# Slow set: takes long.
from _machines import *

with fleet(*THREE) as f:
    one = Session(f[0].url)
    one.must("CREATE TABLE seats AS SELECT n AS id, repeat('x', 100) AS note FROM generate_series(1, 60000) n", "CREATE TABLE ticks (n int)",
             "BEGIN", "CREATE TABLE archive AS SELECT * FROM seats WHERE id <= 30000")
    Session(f[0].url).must("INSERT INTO ticks VALUES (1)")
    if not os.environ.get("CONTROL"):
        f[0].do("restart", "--keep-gateways").check_returncode()
    answers = [one("INSERT INTO archive SELECT * FROM seats WHERE id > 30000")]
    print(one.complaint)
    answers += [one("COMMIT"), one("SELECT count(*) FROM archive")]
    expect(answers, [30000, -1, 60000], what="the second half, the commit, and the rows")
