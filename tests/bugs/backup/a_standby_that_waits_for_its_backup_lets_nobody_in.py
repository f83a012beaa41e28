"""S5: Until the primary's full copy is whole, a standby whose `restore --follow` is running lets clients in and takes their commits.

The two commands may start in any order, and a full copy of terabytes takes hours. Meanwhile the standby looks like an empty
primary. An application that reaches it and runs its migrations, or only makes a temporary table, spoils it for good:
`restore --follow` then ends with "the cluster already holds data".

Promise: D156 (a standby refuses every login until it is promoted) and D353 (the commands may start in any order).
Cause: `stand_by` in crates/operate/backup/src/standby.rs closes the cluster only after `await_manifest`.
Seen: 3 of 3.
Control: with CONTROL=1 the backup is begun first.
"""
# Expected to fail until its bug is fixed.
import os
import time

import psycopg
from _standby import pair
from rig import Session, expect

with pair() as p:
    Session(p.primary.url).must("CREATE TABLE orders (id int PRIMARY KEY)")
    p.start("restore")
    if os.environ.get("CONTROL"):
        p.start("backup")
        p.await_standby()
    time.sleep(5)
    assert p.commands["restore"].poll() is None
    try:
        outcome = Session(p.standby.url)("CREATE TABLE IF NOT EXISTS orders (id int); INSERT INTO orders VALUES (1) RETURNING 'committed'")
    except psycopg.OperationalError:
        outcome = "refused"
    expect(outcome, "refused", what="a client of the standby")
