"""S5: A read in an outage gets its 40001 a few hundredths of a second after its 2 s, if a busy host holds its gateway up for under 100 ms at the end.

Promises: B6. No answer is wrong. This is the probable cause of the reads of 2.00 to 2.04 s in the records: in `check zones --seed 77107`,
587 of 703 reads that took over 1.9 s ended at 1.95 s, and 10 of the tail passed 2 s, with the processors 68 to 82% busy.

Cause: `read_timeout` is `MAX_DELAY - HEARTBEAT` (transaction/src/database.rs), which leaves 50 ms for all that is not counted. But timing.rs
itself expects a busy host to stall a healthy machine for 100 ms (`STALL`). Here a signal stands in for such a host.

It showed in every run, and 0.4.0 has it too. With CONTROL=1 the gateway is not held up.
"""
# Slow set: judges a time.
from rig import *

with cluster(gateways=1) as c:
    reader, sequencers, gateways = Session(c.url), c.pids("sequencer"), c.pids("gateway")
    reader.must("CREATE TABLE t (k int PRIMARY KEY)", "SELECT * FROM t WHERE k = 1")
    send(signal.SIGSTOP, *sequencers)
    times = []
    for _ in range(3):
        began = time.monotonic()
        read = meanwhile(lambda since: (reader("SELECT * FROM t WHERE k = 1"), time.monotonic() - since), began)
        if not os.environ.get("CONTROL"):
            time.sleep(1.935)
            send(signal.SIGSTOP, *gateways)
            time.sleep(0.08)
            send(signal.SIGCONT, *gateways)
        assert read.result()[0] == "40001", read.result()
        times.append(read.result()[1])
    send(signal.SIGCONT, *sequencers)
    if min(times) > 2:
        raise Bug(f"three reads took {min(times):.3f} to {max(times):.3f} s")
