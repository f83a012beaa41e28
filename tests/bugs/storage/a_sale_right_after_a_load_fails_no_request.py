"""S4: In a sale that begins right after a bulk load, commits may stop for 10 s and more, so that requests fail (K15).

Promise: D9. It first showed on 90 machines, and has not been traced. journal/bugs/a-sale-after-a-load-stalled.md has the runs.
This is the same on one machine: three connections for each gateway load 3 GB into stores of 256 MB, and a sale of a minute begins at once.
Its rate is half of what a cluster with the same data sells after a rest.
"""
# Slow set: takes long, takes gigabytes, judges a time.
from rig import *

SHOP = ["--accounts=100000", "--events=20"]
# Each is a line of 1,000 bytes.
HISTORY = ["--history=3000000", "--details=920"]


def bench(c, *words):
    run = subprocess.run([BINARY, "bench", *words, *c.urls], capture_output=True, text=True)
    print(words, run.stdout[:1500], run.stderr[-7000:], flush=True)
    if run.returncode != 0:
        raise Bug(f"bench {words[0]} failed: {run.stderr[-300:]}")
    return run.stdout


with cluster(storage_memory=256) as c:
    bench(c, "load", *SHOP, *HISTORY, "--connections=3")
    time.sleep(75)
    settled = json.loads(bench(c, "peak", "--seconds=20", "--json"))["commits_per_s"]
with cluster(storage_memory=256) as c:
    bench(c, "load", *SHOP, *HISTORY, "--connections=3")
    sale = json.loads(bench(c, "peak", f"--rate={int(settled / 2)}", "--seconds=60", "--json"))
    expect_all(("failed requests", sale["failed"], 0), ("the exit status of verify", c.do("verify", timeout=600).returncode, 0))
