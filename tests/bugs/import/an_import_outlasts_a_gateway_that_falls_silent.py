"""S4: An importer with two `--to` gateways stands still, without a word, if the machine of the one in use loses its power or its network.

If that happens during the cut-over, the source stays closed and the target is not opened, so the application can write nowhere.
The other gateway serves all the while. This gives it 100 s. By Linux's defaults, only the kernel ends the wait, after about 15 minutes.
Promise D368: "With several `--to` gateways an import outlasts the loss of any one". 0.4.0 has the bug too.
Cause: `connect` (crates/verify/client/src/handshake.rs) sets keepalives but no TCP_USER_TIMEOUT. No keepalive is sent while a request
is unacknowledged, and the importer has no time limit of its own.
Seen 3 of 3 on 4663694d. It holds with CONTROL=1, where the lost gateway's packets are answered by resets.
"""
# Slow set: takes long, judges a time.
import os
import signal
import subprocess
import sys
import time

from _import import Import
from _subscriber import eventually
from rig import BINARY, Session, cluster, expect, postgres, send

# PostgreSQL does not run as root, so no other user may be mapped to that.
if not os.environ.get("OWN_NETWORK"):
    user = ["--map-current-user", "--keep-caps"] * (os.geteuid() != 0)
    os.execvpe("unshare", ["unshare", *user, "--net", sys.executable, *sys.argv], os.environ | {"OWN_NETWORK": "1"})
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)

with postgres() as p, cluster() as c:
    source, target = Session(p.url), Session(c.urls[1])
    source.must("CREATE TABLE orders (id int PRIMARY KEY)", "INSERT INTO orders SELECT generate_series(1, 200000)")
    watcher = Session(p.url, dbname="template1")
    port = Session(c.urls[0]).connection.info.port
    with Import(p.url, c.urls[0], "--to", c.urls[1]) as moving:
        assert moving.is_running(), moving.said()
        cut_over = subprocess.Popen([BINARY, *moving.words, "--cut-over"])
        try:
            while not watcher("SELECT count(*) FROM pg_db_role_setting"):
                assert cut_over.poll() is None, "the source was never closed"
            # The pause only holds the cut-over until the rule is in place.
            send(signal.SIGSTOP, moving.process.pid)
            verdict = "reject with tcp reset" if os.environ.get("CONTROL") else f"drop; tcp sport {port} drop"
            rules = f"table inet lost {{ chain in {{ type filter hook input priority 0; tcp dport {port} {verdict}; }}; }}"
            subprocess.run(["nft", rules], check=True)
            send(signal.SIGCONT, moving.process.pid)
            began = time.monotonic()
            writes = lambda: Session(c.urls[1])("SHOW default_transaction_read_only") == "off"
            is_open = eventually(writes, True, 100)
            print(f"after {time.monotonic() - began:.0f} s, the importer has said: {moving.said()}")
            assert target("SELECT count(*) FROM orders") == 200000, "the other gateway does not serve"
            expect(is_open or Session(p.url)("INSERT INTO orders VALUES (0)") == 1, True, what="whether either side takes writes")
        finally:
            cut_over.kill()
