"""S4: `generate` attaches the same rows again at stores that are only slow, and each repeat costs them a compaction.

Over 3 TB one trio then never caught up, and the load needed an operator. Here one of two trios runs for only a fiftieth of
the time, for 70 s. Both have half of the buckets, so both should take in as many files.

Promise: ordinary faults need no operator.
"""
# Slow set: takes long.
from rig import *

PARTS, ORDERS = 4, 100_000


def starve(pids, seconds):
    until = time.monotonic() + seconds
    while time.monotonic() < until and not all(part.done() for part in parts):
        send(signal.SIGSTOP, *pids)
        time.sleep(0.49)
        send(signal.SIGCONT, *pids)
        time.sleep(0.01)


with cluster(gateways=1, subscribers=6) as c:
    slow = c.pids("storage")[3:]
    size = ["--accounts=10000", "--events=4", f"--history={ORDERS}", "--threads=4"]
    parts = [meanwhile(c.do, "generate", *size, f"--part={part}/{PARTS}") for part in range(PARTS)]
    starve(slow, 70)
    expect_all(*((f"what part {number} said", part.result().returncode and part.result().stderr, 0) for number, part in enumerate(parts)))
    expect(Session(c.url)("SELECT count(*) FROM orders"), ORDERS, what="the orders")
    files = [store["metrics"]["storage_attached_files_total"] for store in c.processes("storage")]
    print("files that each store took in:", files)
    if max(files[3:]) > max(files[:3]):
        raise Bug(f"the slow stores took in {files[3:]} files, and the others {files[:3]}")
