# A leader's machine that loses packets delays commits

## How it showed

In the promise check of eaac8eb4 (`copies`, seed 567406040), a healthy gateway committed nothing for 1.53 s, from 0.77 s into a fault of 3.5 s. D8 promises under a second.
Another machine was losing a fifth of its packets, in both directions. It held a seated checker, a journal's leader and the sequencer's leader. No read waited over 0.09 s.

## Cause

Several waits added up.

- The leader could not judge the checker beside it. That kept its seats until the leader had stepped down, after 0.4 to 0.9 s, and its successor had seen a lapse, which took up to a second more.
- The pings seldom lapsed. They shared the switches' connection with other traffic, and were repeated after 100 ms. A later packet shows TCP the loss of an earlier one, so both hid it.
- Meanwhile [checks and appends were lost](a-lost-check-waited-for-its-deadline.md) with their connections, and gateways kept going back to the journals that were led from that machine.

## Fix

The gaps are much rarer, but **the bug is still open.**

- The leader pings checkers directly, and repeats a ping only once it has lapsed.
- If most of the peers that it pings elsewhere have lapsed within a second, on at least two machines, its own network is at fault. It then blames the checkers beside it, and no others.
  A peer that has been silent for a second does not count. At a second lapse it hands over to the follower that answered last.
- A new leader goes on blaming the checkers that the last generation names as hard to reach. Blame also outlasts a gap in a checker's reports.
- The gateway's part is on the other page.

We also tried to shorten TCP's wait to 20 and 50 ms, which recent kernels allow. Nobody noticed the loss then, so commits stayed at about 15 a second, and a gap still reached 0.95 s.

## Tests

Those in `crates/commit/sequencer/src/paths.rs`, `a_new_leader_gives_no_seat_to_a_checker_that_the_last_has_just_found_hard_to_reach`,
and `tests/bugs/cluster/commits_go_around_a_leaders_machine_that_loses_packets.py`, which is still marked as expected to fail.
Before the fix, six runs of that ended in rounds 3, 30, 6, 4, 7 and 31 of 200. After it, one run ended in round 54, with 1.06 s, and another held for all 200.

In 240 more rounds with traces, on a busy machine, the longest gaps were 0.99, 0.79 and 0.73 s, and the median 0.34 s.
In the longest, all four journals were led from the lossy machine. Their leaders took 0.8 to 1.4 s to step down, and the gateway lost one append after another.
What is left to try: a journal's leader could hand over as soon as the topology calls a checker on its machine hard to reach.

We have since tried that from the followers' side, since they hear of it over sound links: for a second after such a generation, they took a leader on that machine for gone. It gained nothing, and was taken out.
In 70 rounds each, side by side on a busy machine, the median gap was 0.32 s without it and 0.36 s with it, and the longest 0.72 and 0.79 s. So few rounds cannot show what it does to one round in 500.

With an earlier form of the fix, one statement got 40001 after 2.5 s, which did not recur in 790 rounds. Its message was not kept, and its cause is not known.

Two of 1,000 fresh `failover` seeds missed the simulator's limit of 500 ms, by 25 and 40 ms, as they did before the fix: 2411688190 and 2411688580. In both, a checker's machine can send but not hear.
It was blamed just before it would count as dead, so its successor waited 100 ms for locks that never came. Now a checker is not waited for if it has answered no ping for 400 ms and would count as dead within 100 ms.
Both seeds are in `seeds_that_once_failed_keep_every_promise`.

## Attempts to break it

A second review compared the old and the new binary on six machines. Under 40 busy processes on four cores neither lost a lock, and in a minute the new one moved seats once, the old one never.
Beside large entries on links of 100 Mbit/s both moved seats and lost locks about equally often. Loss on every link has a cost, which is below.

A third review traced the rule for a checker that cannot hear. Its successor then does just what it does after a death, so a lock that was not handed over fails its holder's commit, and two holders cannot both commit.
A checker that wakes in those last 100 ms loses locks that it might have handed over. It has by then answered nothing for 400 ms, which is a fault.

## Cost

The leader has a connection to each checker, and its 40 pings a second to each are packets of their own. No message has changed.
If most other machines stall for 150 ms at once and the leader's does not, the checker beside it hands its seats and locks to another. A checker no longer loses its seats for stalls of its switch.
If every machine loses packets, each leader in turn blames its own, and hands over every second or two. In 15 s at 2% there were 7 hand-overs and 13 generations, against none.
At 2% and 5% that lost no lock, and at 15% it lost 13 of 79, against 5 of 80. The longest gaps were shorter at each rate.
