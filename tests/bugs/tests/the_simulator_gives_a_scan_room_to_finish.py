"""S5: About one seed in 1,300 of `loads`, `migrations` and `on-sale` says "the clients of these gateways never finish" of a sound system.

The simulator is at fault. It shrinks `most_waiting_reads` and `most_disk_reads` to between 1 and 4 (crates/verify/simulator/src/plan.rs),
in 12 of the 75 seeds of `make test` too. `Memory::is_on_disk` (crates/commit/storage/src/engine/memory.rs) says yes for every fifth commit
of the engine, which in an idle cluster is for ever. A scan of a table is 256 lookups at once. `Reader::queue_for_disk`
(crates/commit/storage/src/reader.rs) takes at most eight of them and sends the rest elsewhere, and `Reads::review`
(crates/commit/transaction/src/read/lookups.rs) repeats those all together. With one replica lost, the scan times out at every try.
As shipped the queue holds 65,536, and with that limit from the twelfth second of the wait on, all five seeds pass. Give the disk's queue
a limit of its own, which the scenarios in SQL leave at 256 or more. Or let the gateway send only as many lookups as a replica takes.

Each change of a role deals those seeds anew, so an innocent change can make `make test` fail for good.

A seed goes down another path after any change. So once the code has changed, passing here proves nothing.
"""
# Slow set: depends on a race.
from rig import *

SEEDS = [("loads", 770000440), ("migrations", 770000227), ("migrations", 880000371), ("migrations", 880000799), ("on-sale", 880001019)]


def verdict(scenario, seed):
    run = subprocess.run([Path(BINARY).with_name("simulator"), "-s", scenario, str(seed)], capture_output=True, text=True, timeout=250)
    assert "seeds passed" in run.stdout, run.stderr
    return "passed" if run.returncode == 0 else run.stdout.split(";")[0]


expect_all(*((f"{scenario} {seed}", verdict(scenario, seed), "passed") for scenario, seed in SEEDS))
