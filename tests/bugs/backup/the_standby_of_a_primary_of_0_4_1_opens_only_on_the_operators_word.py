"""S1: A primary of release 0.4.1 meets no claim, so a standby that opened beside it would lack its last commits.

Promises: D156 and D144. The standby is upgraded first, as docs/upgrade.md says. LEDGERLINE_0_4_1 names the binary of 0.4.1.
"""
# Slow set: takes long.
import rig
from _standby import Pair
from _switch import SMALL, Sale, takes_commits
from rig import *

this, before = rig.BINARY, os.environ["LEDGERLINE_0_4_1"]
with cluster(**SMALL) as standby, contextlib.ExitStack() as ending:
    rig.BINARY = before
    primary = ending.enter_context(cluster(**SMALL))
    rig.BINARY = this
    p, sale = Pair(primary.folder.parent, primary, standby), Sale(primary.url)
    p.commands["backup"] = subprocess.Popen([before, "backup", "--follow", "--dir", primary.folder, "--to", p.archive])
    p.start("restore")
    for verb in p.commands:
        ending.callback(p.kill, verb)
    p.await_standby()
    refusal = p.promote()
    expect_all((f"`promote` ({refusal.stderr})", (refusal.returncode, "release 0.5" in refusal.stderr), (1, True)),
               ("which clusters take commits", [takes_commits(it.url) for it in (primary, standby)], [True, False]))
    subprocess.run([before, "demote", "--dir", primary.folder, "--to", p.archive], check=True)
    p.promote("--primary-is-down").check_returncode()
    expect_all(("which clusters take commits in the end", [takes_commits(it.url) for it in (primary, standby)], [False, True]),
               ("the acknowledged orders that are lost", sale.missing_at(standby.url), []))
