"""S4: A standby at the older version takes in its upgraded primary's new forms. Once promoted it says that it can still go back, and the last release then starts on it and serves nothing.

Promise: D144 (an upgrade can be undone until `ledgerline upgrade`; after it the old release is refused), and the invariant of
crates/base/protocol/src/format.rs, that no process writes a form that is newer than its cluster's version.
Cause: `restore --follow` (crates/operate/backup/src/standby.rs) compares the backup's format only with its own binary's, and never with its cluster's version.
docs/upgrade.md does not mention standbys. Nothing is lost: the new binary serves it again.
It holds if the standby refuses to follow, or has the new version, or is served by the last release.
Seen 3 of 3 times. It needs both releases. With CONTROL=1 the primary is not upgraded. LEDGERLINE_0_4_1 names the binary of 0.4.1.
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
        if not os.environ.get("CONTROL"):
            primary.do("upgrade").check_returncode()
        Session(primary.url).must("CREATE TABLE fees (cents integer CHECK (cents > 0))")
        primary.do("demote", "--to", both.archive).check_returncode()
        is_promoted = both.promote().returncode == 0
        status = standby.status()
        print(is_promoted, status["cluster_version"], status["warnings"])
    if is_promoted and status["cluster_version"] == 9:
        cases = []
        for name, rig.BINARY in [("0.4.1", before), ("this release", this)]:
            try:
                with Cluster(folder / "standby", **small) as standby:
                    cases.append((f"orders under {name}", answer_at(standby.url, "SELECT count(*) FROM orders"), 1))
            except RuntimeError as error:
                cases.append((f"the start of {name}", str(error), "ready"))
        expect_all(*cases)
