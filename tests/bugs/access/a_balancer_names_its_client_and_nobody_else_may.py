"""S5: HAProxy's `send-proxy-v2` broke the connection, so the log and `pg_stat_activity` had only the balancer's address."""
from _console import *

ADDRESS = "SELECT host(client_addr) FROM pg_stat_activity WHERE pid = pg_backend_pid()"
# Each of its ports leads to the gateway from one address. The clients of the first three are taken for 192.0.2.7, and those of the others for 192.0.2.8.
WAYS = ["source 127.0.0.2 send-proxy", "source 127.0.0.2 send-proxy-v2", "source 127.0.0.3 send-proxy-v2", "source 127.0.0.2 send-proxy-v2", "source 127.0.0.2"]

with scratch() as folder:
    rules, first_port = folder / "pg_hba.conf", free_ports()
    rules.write_text("host all all 192.0.2.8/32 reject\nhost all all all scram-sha-256\n")
    with guarded_cluster(proxy_from="127.0.0.2,10.0.0.0/8", host_rules=rules) as (c, password):
        (folder / "haproxy.cfg").write_text("defaults\n timeout connect 5s\n timeout client 1m\n timeout server 1m\n" + "".join(
            f"listen way{n}\n bind 127.0.0.1:{first_port + n}\n tcp-request connection set-src ipv4(192.0.2.{7 if n < 3 else 8})\n server gateway 127.0.0.1:{c.port} {way}\n"
            for n, way in enumerate(WAYS)))
        balancer = subprocess.Popen(["/usr/sbin/haproxy", "-db", "-f", folder / "haproxy.cfg"])
        try:
            while socket.socket().connect_ex(("127.0.0.1", first_port + len(WAYS) - 1)):
                assert balancer.poll() is None
                time.sleep(0.05)
            text, binary, untrusted, rejected, silent = (login(c.url, ADDRESS, port=first_port + n, password=password) for n in range(len(WAYS)))
            session = Session(c.url, port=first_port + 1, password=password)
            sleeping = session.waiting("SELECT pg_sleep(20)")
            session.connection.cancel()
            expect_all(
                ("version 1", text, "192.0.2.7"),
                ("version 2", binary, "192.0.2.7"),
                ("a cancel request", sleeping.result(), "57014"),
                ("a client without a balancer", login(c.url, ADDRESS, password=password), "127.0.0.1"),
                ("a header from another address", untrusted[0].isdigit(), False),
                ("a rule about the named client", rejected.split(",")[0], 'pg_hba.conf rejects connection for host "192.0.2.8"'),
                ("a balancer that sends no header", silent[0].isdigit(), False),
                ("the reason for that in the log", "must begin with the PROXY protocol's header" in c.log.read_text(), True))
        finally:
            balancer.kill()
