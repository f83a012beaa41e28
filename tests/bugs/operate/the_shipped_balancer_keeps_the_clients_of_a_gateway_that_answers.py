"""S5: A guard. HAProxy closes a dead gateway's connections, but must leave an open transaction alone while its gateway is only unready."""
import re

from _machines import *
from _scenes import until

with fleet(*THREE, tuning=["--gateway-threads=1"]) as f:
    port = free_ports(1)
    text = Path("deploy/haproxy.cfg").read_text().replace("bind :5432", f"bind 127.0.0.1:{port}").replace("8433", str(f.port + 2))
    (f.folder / "haproxy.cfg").write_text(re.sub(r"db\d:5432", f"{f[0].host}:{f.port}", text))
    said, routers = f.folder / "haproxy.out", [router["pid"] for router in f.processes("router")]
    balancer = subprocess.Popen(["haproxy", "-db", "-f", f.folder / "haproxy.cfg"], stderr=open(said, "w"))
    try:
        until(lambda: socket.socket().connect_ex(("127.0.0.1", port)), 0, 10)
        buyer = Session(f"postgres://ledgerline@127.0.0.1:{port}/ledgerline")
        buyer.must("BEGIN")
        send(signal.SIGSTOP, *routers)
        def is_noticed():
            return len(re.findall(r"ledgerline/db\d is (stopping|DOWN)", said.read_text())) >= 3
        until(is_noticed, True, 30)
        assert is_noticed()
        expect(buyer("ROLLBACK"), -1, what="the session's next statement")
    finally:
        send(signal.SIGCONT, *routers)
        balancer.kill()
