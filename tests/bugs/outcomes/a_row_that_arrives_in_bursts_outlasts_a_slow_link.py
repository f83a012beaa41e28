"""S5: a read got 40001 while its one long row was arriving at 24 Mbit/s.

Seen on 89181cb3. A gap was excused only as far as the next piece explained it, and the first piece of each burst is 4 KiB, however much has come.
It showed if several replicas were sending, as they do when storage is slow to begin. So storage is paused for a moment.
"""
# Slow set: takes long, judges a time.
from rig import *
from _machines import *

BYTES = 12800000

in_a_network_of_its_own()
with one_long_letter(BYTES) as (f, one):
    limit_network(24)
    storage = [process["pid"] for process in f.processes("storage")]
    send(signal.SIGSTOP, *storage)
    read = one.waiting("SELECT length(body) FROM letters WHERE id = 1 AND random() < 2", seconds=0.3)
    send(signal.SIGCONT, *storage)
    expect(read.result(), BYTES)
