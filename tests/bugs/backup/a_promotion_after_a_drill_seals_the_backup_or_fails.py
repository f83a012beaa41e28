"""S1: On a cluster that was opened by `promote --drill`, a real `promote` ends with 0 and "has been promoted already", but it neither
seals the backup nor applies the rest. So the operator believes in a switch, while the old primary goes on and the new one is stale.

Promise: D355 (`promote` seals the backup and applies the rest).
Cause: `promote` in crates/operate/backup/src/standby.rs records the same `Standing::Promoted` for a drill, and its test for a
repeated run does not look whether the backup is sealed where this cluster ends.
Seen: 3 of 3.
Control: with CONTROL=1 there is no drill.
"""
# Expected to fail until its bug is fixed.
import os

from _standby import pair
from rig import Session, expect

with pair() as p:
    session = Session(p.primary.url)
    session.must("CREATE TABLE orders (id int PRIMARY KEY)")
    p.start("backup")
    p.start("restore")
    p.await_standby()
    if not os.environ.get("CONTROL"):
        p.promote("--drill").check_returncode()
    session.must("INSERT INTO orders SELECT generate_series(1, 100)")
    p.primary.do("demote", "--to", p.archive).check_returncode()
    promotion = p.promote()
    if promotion.returncode == 0:
        expect(Session(p.standby.url)("SELECT count(*) FROM orders"), 100, what=f"the orders after {promotion.stdout.strip()!r}")
