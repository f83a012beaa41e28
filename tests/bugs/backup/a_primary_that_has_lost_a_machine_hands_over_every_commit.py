"""S1: When the primary has just lost the machine that ran `backup --follow`, `promote` opens the standby without the commits since, although the primary lives.

Promise: D156.
"""
# Slow set: takes long.
from _machines import *
from _standby import Pair
from _switch import SMALL, Sale, takes_commits

with fleet(*THREE, tuning=["--gateway-threads=1"]) as primary, cluster(**SMALL) as standby:
    p, sale = Pair(primary.folder, primary[2], standby), Sale(primary[0].url)
    try:
        p.start("backup")
        p.start("restore")
        p.await_standby()
        p.kill("backup")
        time.sleep(1)
        primary[2].kill()
        promotion = p.promote()
    finally:
        p.kill("backup")
        p.kill("restore")
    expect_all((f"the exit of `promote` ({promotion.stderr})", promotion.returncode, 0),
               ("which clusters take commits", [takes_commits(it.url) for it in (primary[0], standby)], [False, True]))
    expect(sale.missing_at(standby.url), [], what="the acknowledged orders that are lost")
