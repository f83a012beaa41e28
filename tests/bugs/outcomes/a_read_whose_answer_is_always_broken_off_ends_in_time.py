"""S5: if its connections are reset every second, a read of a long row over a slow link got its 40001 after up to 14 s. The promise is 2 s.

Seen on bc22ee0d, and not on 4f9b8974. Each new beginning of the answer was excused (crates/commit/transaction/src/read/inflow.rs), although the bytes of the last one were lost.
The row needs over 4 s here, so it can never arrive.
"""
# Slow set: takes long, judges a time.
import ctypes
import socket
from rig import *
from _machines import *

BYTES = 12800000
PIDFD_GETFD = 438


def reset_connections(pid, hosts):
    """Ends that process's connections with these hosts, through copies of its descriptors."""
    process = os.pidfd_open(pid)
    for number in os.listdir(f"/proc/{pid}/fd"):
        with contextlib.suppress(OSError, ValueError):
            if os.readlink(f"/proc/{pid}/fd/{number}").startswith("socket:"):
                with socket.socket(fileno=ctypes.CDLL(None).syscall(PIDFD_GETFD, process, int(number), 0)) as copy:
                    if copy.family == socket.AF_INET and copy.getpeername()[0] in hosts:
                        copy.shutdown(socket.SHUT_RDWR)
                        yield number
    os.close(process)


in_a_network_of_its_own()
with fleet(*THREE, "gateway = 1", tuning=["--gateway-cache=0"]) as f:
    one = Session(f[3].url)
    one.must("CREATE TABLE letters (id int PRIMARY KEY, body text)",
             f"INSERT INTO letters SELECT 1, string_agg(md5(random()::text), '') FROM generate_series(1, {BYTES // 32})")
    time.sleep(2)
    gateway = next(it["pid"] for it in f.processes("gateway") if it["machine"] == f[3].host)
    others = {it.host for it in f.machines[:3]}
    # Either of two switches may have made the connection between them, and a gateway may do without them.
    callers = {gateway: others, f[3].switch(): others} | {it.switch(): {f[3].host} for it in f.machines[:3]}
    reset_all = lambda: [number for pid, hosts in callers.items() for number in reset_connections(pid, hosts)]
    limit_network(24)
    for _ in range(3):
        began, resets = time.monotonic(), []
        read = meanwhile(lambda: (one("SELECT length(body) FROM letters WHERE id = 1 AND random() < 2"), time.monotonic() - began))
        for moment in range(30):
            time.sleep(max(0, began + moment + 0.7 - time.monotonic()))
            if read.done():
                break
            resets += reset_all()
        answer, waited = read.result()
        print(f"{answer!r} after {waited:.2f} s")
        assert resets, "this needs leave to use ptrace"
        if waited > 2.5:
            raise Bug(f"the read gave {answer!r} after {waited:.2f} s")
        expect(answer, "40001")
        # What is still on its way is not to slow the next read.
        time.sleep(1)
        reset_all()
        time.sleep(2)
