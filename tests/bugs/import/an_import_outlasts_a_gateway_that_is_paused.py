"""S4: An importer with two `--to` gateways stands still, without a word, for as long as the one in use is paused.

During the cut-over, the source stays closed and the target is not opened, although the other gateway serves. This gives it 100 s.
Promise D368: "With several `--to` gateways an import outlasts the loss of any one". 0.4.0 has the bug too: it is a variant that ce006a9a left.
Cause: `watched` (crates/verify/client/src/wire.rs) asks only whether the peer's kernel answers, and the importer has no limit of its own.
Seen 2 of 2 on a4888201. It holds with CONTROL=1, where that gateway is killed.
"""
# Slow set: takes long, judges a time.
import os
import signal
import subprocess

from _import import Import
from _subscriber import eventually
from rig import BINARY, Session, cluster, expect, postgres, send

with postgres() as p, cluster() as c:
    source, target = Session(p.url), Session(c.urls[1])
    source.must("CREATE TABLE orders (id int PRIMARY KEY)", "INSERT INTO orders SELECT generate_series(1, 200000)")
    watcher = Session(p.url, dbname="template1")
    gateway = c.pids("gateway")[0]
    with Import(p.url, c.urls[0], "--to", c.urls[1]) as moving:
        assert moving.is_running(), moving.said()
        cut_over = subprocess.Popen([BINARY, *moving.words, "--cut-over"])
        try:
            while not watcher("SELECT count(*) FROM pg_db_role_setting"):
                assert cut_over.poll() is None, "the source was never closed"
            send(signal.SIGKILL if os.environ.get("CONTROL") else signal.SIGSTOP, gateway)
            is_open = eventually(lambda: Session(c.urls[1])("SHOW default_transaction_read_only") == "off", True, 100)
            print(f"the importer has said: {moving.said()}")
            assert eventually(lambda: target("SELECT count(*) FROM orders"), 200000, 10) == 200000, "the other gateway does not serve"
            expect(is_open or Session(p.url)("INSERT INTO orders VALUES (0)") == 1, True, what="whether either side takes writes")
        finally:
            cut_over.kill()
            send(signal.SIGCONT, gateway)
