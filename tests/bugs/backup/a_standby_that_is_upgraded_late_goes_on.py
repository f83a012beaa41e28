"""S4: A standby at the older version follows its upgraded primary. It should stop without sealing the backup, and go on once it is upgraded too.

Promise: D144. Cause: see journal/bugs/a-standby-took-forms-beyond-its-version.md. LEDGERLINE_0_4_1 names the binary of 0.4.1.
"""
# Slow set: takes long.
import rig
from _machines import answer_at
from _standby import Pair
from rig import *

this, before, small = rig.BINARY, os.environ["LEDGERLINE_0_4_1"], dict(gateways=1, journals=1, checkers=1)
with scratch() as folder:
    rig.BINARY = before
    with Cluster(folder / "primary", **small) as primary, Cluster(folder / "standby", **small):
        Session(primary.url).must("CREATE TABLE orders AS SELECT 1 AS id")
    rig.BINARY = this
    with Cluster(folder / "primary", **small) as primary, Cluster(folder / "standby", **small) as standby, contextlib.ExitStack() as ending:
        both = Pair(folder, primary, standby)
        for verb in ("backup", "restore"):
            both.start(verb)
            ending.callback(both.kill, verb)
        both.await_standby()
        primary.do("upgrade").check_returncode()
        Session(primary.url).must("INSERT INTO orders VALUES (2)")
        with contextlib.suppress(subprocess.TimeoutExpired):
            both.commands["restore"].wait(20)
        expect("ledgerline upgrade" in (folder / "restore.log").read_text(), True, what="whether the follower says what to do")
        expect("ledgerline upgrade" in both.promote().stderr, True, what="whether `promote` says what to do")
        standby.do("upgrade").check_returncode()
        both.start("restore")
        Session(primary.url).must("INSERT INTO orders VALUES (3)")
        both.await_standby()
        both.promote().check_returncode()
        expect(answer_at(standby.url, "SELECT count(*) FROM orders"), 3, what="the orders")
