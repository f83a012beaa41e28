"""S5: A restored or promoted cluster could wait for ever for the passes of the gateways that it was copied from.

Promise: D185.
"""
# Slow set: takes long.
from rig import *
from _passes import *
from _standby import pair

with pair() as p:
    Session(p.primary.url).must(*SCHEMA)
    p.start("backup")
    p.start("restore")
    eve, is_over = with_pass(p.primary, p.primary.url), threading.Event()
    busy = meanwhile(lambda: [eve(READ) for _ in iter(lambda: is_over.wait(0.005), True)])
    try:
        p.primary.do("backup", "--to", p.folder / "once").check_returncode()
        p.await_standby()
        assert total(p.primary, "gateway_passes") == 1
        p.promote().check_returncode()
    finally:
        is_over.set()
    expect(Session(p.standby.url)(REVOKE), -1, what="the REVOKE at the promoted standby")
    ledgerline("restore", "--dir", p.folder / "restored", "--from", p.folder / "once").check_returncode()
    with Cluster(p.folder / "restored", gateways=None, journals=None, subscribers=None, checkers=None) as restored:
        expect(Session(restored.url)(REVOKE), -1, what="the REVOKE at the restored cluster")
