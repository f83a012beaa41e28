"""S5: The fault test says "BROKEN: HonestErrors" of a system that has kept its promise, so `make test` fails now and then on any machine.

The test is at fault. A transaction that has only locked commits through a journal, so its COMMIT may end in 40003, as docs/promises.md
allows for any commit. But `Call::Watch` (crates/verify/faults/src/workloads/rolls.rs) ends with `Transaction::finish`
(transaction.rs), which does not set `commit_sent`. So `conclude` records a failure and not a doubt, and `check_error` objects to the
code. `promises::no_promise_is_broken_while_machines_fail` fails in this way when a fault meets such a commit. Record it as in doubt
if the transaction has taken a lock, and stay strict for one that has only read. Or answer such a COMMIT with 40001, since it wrote nothing.

The recorder is connected through a relay, which freezes the sequencer for six seconds just as such a COMMIT passes.
"""
# Slow set: takes long, depends on a race.
import re
from urllib.parse import urlsplit

from rig import *

with cluster(gateways=1) as c, scratch() as folder, socket.create_server(("127.0.0.1", 0)) as relay:
    gateway, sequencer, unspent = urlsplit(c.url), c.pids("sequencer"), threading.Lock()

    def carry(source, target):
        has_locked = False
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                has_locked = re.match(rb"(?s)Q....LOCK check_table_lock IN SHARE MODE", data) or has_locked and b"BEGIN" not in data
                if has_locked and b"COMMIT" in data and unspent.acquire(blocking=False):
                    send(signal.SIGSTOP, *sequencer)
                    threading.Timer(6, send, [signal.SIGCONT, *sequencer]).start()
                    time.sleep(0.02)
                target.sendall(data)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_WR)

    def serve():
        while True:
            pair = relay.accept()[0], socket.create_connection((gateway.hostname, gateway.port))
            for source, target in (pair, pair[::-1]):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                meanwhile(carry, source, target)

    meanwhile(serve)
    url = c.url.replace(f":{gateway.port}", f":{relay.getsockname()[1]}")
    recording = ledgerline("faults", "record", "--seconds=25", "--clients=2", "--history", folder / "history", url)
    assert unspent.locked() and "rolled back" in recording.stdout, recording.stderr
    accused = [line.strip() for line in recording.stdout.splitlines() if "neither retryable" in line and "40003" in line]
    expect(accused, [], what="commits that are blamed for their 40003")
