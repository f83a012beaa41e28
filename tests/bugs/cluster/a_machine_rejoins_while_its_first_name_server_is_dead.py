"""S4: while the first of two name servers is dead, no machine can make a new connection to another. So one that restarts stays out, and its gateway serves nobody.

Every name still resolves, after the resolver has waited for the dead server: 5 s by default, and 2 s here. psql connects as ever. The cluster runs
on its old connections, until a machine restarts or a connection breaks. Here one machine is restarted, and serves only once that server is back.

Promise: D9 (after any fault the cluster is healthy within 90 s with no operator, and every gateway commits and reads).

Cause: `Connection::dial` (crates/base/runtime/src/connection.rs) allows 1 s for `TcpStream::connect`, which first looks the host up, and it keeps no
address. The C library waits at least a whole second for a silent server before it asks the next, so every dial is given up just before its answer.

Seen: 3 of 3. Control: CONTROL=1 silences the second name server, and restarts the same machine. This needs `unshare` and `ip`.
"""
# Expected to fail until its bug is fixed.
import re

from rig import *
from _machines import THREE, answer_at
import _namespaces
from _namespaces import shell

SERVERS, dead = ["10.77.0.251", "10.77.0.252"], set()


def serve_names(address):
    """dbN.test is 10.77.0.N."""
    server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    server.bind((address, 53))
    while True:
        query, asker = server.recvfrom(512)
        question = query[12:query.index(0, 12) + 5]
        is_known = question.startswith(b"\3db") and question.endswith(b"\4test\0\0\1\0\1")
        record = bytes.fromhex("c00c 0001 0001 0000003c 0004 0a4d00") + bytes([question[3] - ord("0")]) if is_known else b""
        if address not in dead:
            server.sendto(query[:2] + bytes([0x81, 0x80, 0, 1, 0, is_known, 0, 0, 0, 0]) + question + record, asker)


def named(text):
    return re.sub(r"10\.77\.0\.(\d)", r"db\1.test", text)


class NamedFleet(_namespaces.Fleet):
    def words(self, host, verb):
        file, words = self.folder / "cluster.toml", super().words(host, verb)
        if host in file.read_text():
            file.write_text(named(file.read_text()))
        words[words.index("--host") + 1] = named(host)
        return words


_namespaces.Fleet = NamedFleet
with scratch() as folder:
    (folder / "resolv.conf").write_text("".join(f"nameserver {it}\n" for it in SERVERS) + "options timeout:2\n")
    shell(f"mount --bind {folder}/resolv.conf /etc/resolv.conf && ip link set lo up")
    for address in SERVERS:
        shell(f"ip address add {address}/32 dev lo")
        meanwhile(serve_names, address)
    with _namespaces.fleet(*THREE) as f:
        url, insert = named(f.urls[0]), "INSERT INTO orders VALUES (1)"
        Session(url).must("CREATE TABLE orders (id int)")
        dead.add(SERVERS[bool(os.environ.get("CONTROL"))])
        assert answer_at(url, insert) == 1, "names still resolve, and the cluster serves"
        f.running[0].terminate(), f.running[0].wait()
        f.running[0] = subprocess.Popen(f.running[0].args, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, start_new_session=True)
        deadline = time.monotonic() + 90
        while (answer := answer_at(url, insert)) != 1 and time.monotonic() < deadline:
            time.sleep(1)
        if answer != 1:
            dead.clear()
            time.sleep(8)
            print("once the name server is back:", answer_at(url, insert))
        expect(answer, 1, what="an insert 90 s after the gateway's restart")
