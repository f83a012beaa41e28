"""S5: `restart --keep-gateways` takes every row lock away, with no fault. A rival gets the row, and the holder's commit fails with 40001.

It breaks D27 and D177: only a fault takes a lock away, and a planned change of checkers loses none. docs/runbook.md says that leaders hand over first.

Cause: a checker does nothing on `Admin::Stop`, so `stop_if_due` (crates/base/runtime/src/driver.rs) ends it after 50 ms with its partitions and locks.
`restart` (crates/operate/ledgerline/src/restart.rs) does not move them to the standby first, as a drain does.

Seen in 3 of 3 runs. With CONTROL=1 `scale` replaces both checkers instead, and the lock is kept.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _machines import *

with fleet(*THREE, "storage = 1") as f:
    holder, rival = Session(f[0].url), Session(f[0].url)
    holder.must("CREATE TABLE seats (id int PRIMARY KEY)", "INSERT INTO seats VALUES (1)", "BEGIN", "SELECT FROM seats FOR UPDATE")
    if os.environ.get("CONTROL"):
        for machine in f.machines:
            machine.roles = machine.roles.replace("checker = 1, ", "") if "checker" in machine.roles else "checker = 1, " + machine.roles
        f.write_file()
        f[0].do("scale", "--file", f.file).check_returncode()
    else:
        f[0].do("restart", "--keep-gateways").check_returncode()
    expect_all(("the rival's lock", rival("SELECT id FROM seats FOR UPDATE NOWAIT"), "55P03"),
               ("the holder's commit", holder("COMMIT"), -1))
