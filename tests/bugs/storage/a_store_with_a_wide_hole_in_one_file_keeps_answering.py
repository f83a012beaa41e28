"""S4: A store with megabytes of zeros in one table file answers nothing for a long time, if the table's keys share a long prefix.

Promise: D17. A regression of 0abee211: the binary before it repairs the same damage within 3 s.
Cause, by reading: `block_starts` (rocks/damage.rs) bisects anew, byte by byte from the key's first, for every block in the fence, bad ones too.
That is about nine estimates of size for each byte of the key and each block, on the store's own thread.
It showed in 5 of 6 runs. The sixth had other files, probably from a compaction. 0.4.0 holds. The other stores go on serving.
Control: with CONTROL=1 the keys have no prefix, and the silence was 4 s.
"""
# Slow set: takes long, judges a time, depends on a race.
from rig import *
from _machines import *
from _stores import *

PREFIX = "" if os.environ.get("CONTROL") else "p" * 500

with fleet(*THREE, tuning=["--gateway-cache=0"]) as f:
    session, store = Session(f[0].url), f.processes("storage")[1]
    session.must("CREATE TABLE files (name text PRIMARY KEY, body bytea)")
    for first in range(0, 30000, 500):
        rows = [[PREFIX + f"{n:08}" for n in range(first, first + 500)], [os.urandom(1000) for _ in range(500)]]
        assert session("INSERT INTO files SELECT unnest(%b::text[]), unnest(%b)", rows) == 500
    await_flushes(f)
    send(signal.SIGSTOP, store["pid"])
    size, path = max((it.stat().st_size, it) for it in f.machine_of(store).folder.glob("storage-*/rows/*.sst"))
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), bytes(size * 7 // 10), size // 10)
    send(signal.SIGKILL, store["pid"])
    time.sleep(2)
    for _ in range(30):
        expect(session("SELECT sum(length(body)) FROM files"), 30000 * 1000, "40001")
        try:
            if metrics(store)["corruptions_total"]:
                break
        except TimeoutError:
            raise Bug(f"the store has answered nothing for 20 s, and `status` says {f.status()['problems']}") from None
        time.sleep(1)
    else:
        raise RuntimeError("no read met the damage")
