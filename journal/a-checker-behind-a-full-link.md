# A checker behind a full link

**The problem.** A machine with a checker and a store could send only 20 Mbit/s. Commits at all other gateways nearly stopped, with gaps of 1.0 to 1.6 s, while a standby was idle.
**The decision.** The sequencer's leader also pings the checkers by way of a journal beside a gateway. One that is 150 ms late twice running, while a checker elsewhere is prompt, loses its partitions.
**The number.** In one run of [the test](../tests/bugs/cluster/commits_go_around_a_checker_behind_a_full_link.py), the longest gaps of its eight rounds were 0.40 to 0.65 s. It used to fail within two rounds.

The leader's own pings have a connection to themselves, so they met only the link's queue of 60 ms. Gateways' requests share the connection between two switches with the store's rows, and wait far longer.

| option | verdict |
|---|---|
| Gateways complain to the sequencer | Not built. It needs a new message, and the leader would have to weigh visitors' word |
| The leader's pings go through the switch | Not built. Later packets would show TCP a loss, and so hide a lossy machine |
| A gateway goes around the switch to a slow checker | Not built. It would still meet the full link's losses |
| **A second ping, as a detour** | Kept. Journals pass detours on already, so no encoding changes |

It must not move a partition needlessly, since that can cost locks. So the first late ping must have been answered, which excuses a cut link, and a second must be late too, which excuses a stall.
There are no such pings in a crowd, in an idle cluster, or while no owner shares its machine with a store. So a wide cluster with one role to a machine pays nothing.

**We feared** that a large commit would fill its own checker's link, and be voided by the move. Three machines ran every role, with one link or all three held to 100 Mbit/s, and committed 16 MB six times while another session held a lock.
No partition moved, and every commit succeeded, in 2.8 to 8.9 s. Without the change they took 2.8 to 8.7 s. Larger commits and slower links were not tried.

A link that a router or a journal fills by itself, on a machine without a store, is still not noticed.
