"""S4: A sale that opens at its full rate on stores that have not been read yet waits for seconds, although the same stores carry that rate at half of their time once they are warm.

This is how every on-sale begins. There is no fault. On 32 machines, at the rate of the README's headline, reads had a p99 of 9 to 10 s in all three sales that opened so,
and the sale that followed one of them had 64 ms. This script is the same scene on one machine.

Promise: B6 (a read waits at most 2 s), and the brief's sale, in which 400,000 fans arrive in two minutes.

Cause: the first six seconds cost the stores three times the processor time of later ones. `perf` has a third of that on the threads named `scanner`, and `Index::fill`
at the top. By reading, each store widens its fills up to 64 times until its cache is half full (crates/commit/storage/src/index/cache.rs), whether or not readers are waiting.
On the real machines, hedged lookups also rose from under 1,000 a second to 54,000. How much each of those matters was not measured.
Fix: warm a store while it is idle, let fills yield to waiting readers, and make a miss cheap.

Seen in 2 of 3 runs, with 3.6 and 7.9 s against 0.1 s. The third had 6.6 s, but could not tell, since its warm sale was slow too.
Control: with CONTROL=1 a slow sale comes first, and it holds. It needs six idle cores.
"""
# Slow set: takes long, judges a time.
from rig import *

RATE = 1000


def sell(c, rate, seconds):
    done = ledgerline("bench", "peak", f"--rate={rate}", f"--seconds={seconds}", "--warm-up=0", "--connections=1000", "--quiet", "--no-audit", "--json", c.url)
    return json.loads(done.stdout.splitlines()[-1])


def confine(pids, cores):
    for thread in (int(it.name) for pid in pids for it in Path(f"/proc/{pid}/task").iterdir()):
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(thread, cores)


cores = sorted(os.sched_getaffinity(0))
assert len(cores) >= 6, cores
with cluster(gateways=1, subscribers=6, storage_memory=1000) as c:
    c.do("generate", "--accounts=4000000", "--events=320").check_returncode()
    assert c.healthy()
    stores = c.pids("storage")
    confine(stores, cores[:1])
    confine({os.getpid(), *c.pids()} - set(stores), cores[1:])
    if os.environ.get("CONTROL"):
        sell(c, RATE // 4, 45)
    first = sell(c, RATE, 15)
    sell(c, RATE // 2, 15)
    warm = sell(c, RATE, 10)
    print(f"reads' p99, ms: {first['read_ms']['p99']} in the first sale, and {warm['read_ms']['p99']} once warm")
    assert warm["read_ms"]["p99"] < 300, "this machine cannot carry the rate even when it is warm"
    if first["read_ms"]["p99"] > 2000:
        raise Bug(f"the first sale's reads had a p99 of {first['read_ms']['p99']:.0f} ms, and a later one's {warm['read_ms']['p99']:.0f}")
