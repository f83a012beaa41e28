"""S5: if the whole cluster shares a link of 8 Mbit/s that drops packets, a read of a row of several megabytes may get 40001 although bytes have been arriving for most of its time. Receiving rows is not to count as waiting. No answer is wrong.

Seen on fd00f39a, and on 4f9b8974 for every such read. The full link breaks connections, above all just after it has slowed down.
One cause is that of `a_read_of_a_long_row_outlasts_two_lost_connections`. That of the first read's failure is not known.
"""
# Slow set: takes long, judges a time, depends on a race.
from rig import *
from _machines import *

BYTES = 12800000
TRIES = 15

in_a_network_of_its_own()
with one_long_letter(BYTES) as (f, one):
    links = Links(f, f[3])
    limit_network(8)
    for _ in range(TRIES):
        links.wait_for_quiet()
        links.expect_answer(meanwhile(one, "SELECT length(body) FROM letters WHERE id = 1 AND random() < 2"), BYTES)
