"""S4: After its primary's `ledgerline upgrade`, a standby on the last release goes on following and says that it is under a second behind, but `promote` fails.

Promise: D144, and docs/upgrade.md: the old release "refuses later backups, and a continuous backup that has gone on since".
Cause, by reading: the raised format is in the label of the `.reach` files, which a running `restore --follow` does not look at again.
So it applies the new version's commits, and the operator learns only when the primary is lost. docs/upgrade.md does not mention standbys.
Nothing is lost: the standby can be promoted once it has the new binary. It holds if the follower ends, or the lag rises, or `promote` works.
Seen 3 of 3 times. It needs both releases. With CONTROL=1 the primary is not upgraded. LEDGERLINE_0_4_1 names the binary of 0.4.1.
"""
# Slow set: takes long.
import rig
from _machines import answer_at
from _standby import Pair
from rig import *

this, before, small = rig.BINARY, os.environ["LEDGERLINE_0_4_1"], dict(gateways=1, journals=1, checkers=1)
with scratch() as folder, contextlib.ExitStack() as ending:
    rig.BINARY = before
    with Cluster(folder / "primary", **small) as primary:
        Session(primary.url).must("CREATE TABLE orders AS SELECT 1 AS id")
    standby = ending.enter_context(Cluster(folder / "standby", **small))
    rig.BINARY = this
    primary = ending.enter_context(Cluster(folder / "primary", **small))
    both = Pair(folder, primary, standby)
    both.start("backup")
    both.commands["restore"] = follower = subprocess.Popen([before, "restore", "--follow", "--dir", standby.folder, "--from", both.archive])
    for verb in both.commands:
        ending.callback(both.kill, verb)
    both.await_standby()
    if not os.environ.get("CONTROL"):
        primary.do("upgrade").check_returncode()
    Session(primary.url).must("INSERT INTO orders VALUES (2)")
    time.sleep(12)
    rig.BINARY = before
    lag = both.lag()
    if follower.poll() is None and lag < 5:
        said = both.promote().stderr
        expect(answer_at(standby.url, "SELECT count(*) FROM orders"), 2, what=f"a standby that was {lag} s behind, after `promote` said {said!r}")
