"""S1: After `promote`, an old primary that cannot reach the backup, or whose `backup --follow` is not running, goes on acknowledging commits that the new primary never gets.

Promise: D156.
Cause: only `backup --follow` brings the seal to the old primary, which holds no lease on its right to commit.
Control: with CONTROL=1 the command runs on.
"""
# Slow set: takes long.
from _standby import pair
from rig import *

with pair() as p:
    session = Session(p.primary.url)
    session.must("CREATE TABLE orders (id int)")
    p.start("backup")
    p.start("restore")
    p.await_standby()
    if not os.environ.get("CONTROL"):
        p.kill("backup")
    p.promote().check_returncode()
    time.sleep(3)
    expect(session("INSERT INTO orders VALUES (1)") == 1, False, what="whether the old primary acknowledges a commit after the promotion")
