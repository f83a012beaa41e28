# A machine that lost packets stopped commits

## How it showed

While a seated checker's machine lost a fifth of its packets, a healthy gateway fell from 400 commits a second to under 10, with gaps of over a second. The checker kept its seat.

## Cause

TCP repeats a lost packet after 200 ms, and doubles that each time. A checker was judged by its reports, which go by two routers and so still arrived.
A subscriber gave up its second stream as soon as the first drew level, so a router on that machine held it up again and again.

## Fix

- The sequencer's leader pings each checker, one ping at a time, and [now directly](a-leaders-machine-that-loses-packets-delays-commits.md). An answer that takes 150 ms is a lapse, and so is each further 250 ms.
  After two lapses within a second the checker loses its seats, provided that some third machine has had none and that another checker can take them.
  One that says that it is behind with its work is excused.
- A Raft leader steps down if each follower has been silent for three quarters of an election's timeout within the last five, and one of them twice. It used to stay until both were silent at once.
  A checker on the machine of the sequencer's last leader starts with one lapse.
- A subscriber whose router has twice been overtaken during a silence of 150 ms keeps its second stream for two seconds.
- Connections between nodes ask TCP not to double its wait while few packets are in flight.
- A request for a snapshot is hedged after 100 ms at the latest, and not 250. The simulator's `failover` had met two such waits in a row, with seed 180.

## Tests

Those in `crates/commit/sequencer/src/paths.rs`, `a_leader_steps_down_if_all_its_followers_keep_lapsing_but_not_for_one`, `a_router_that_keeps_lapsing_holds_up_its_subscriber_only_at_first`, and `tests/bugs/cluster/commits_go_around_a_machine_that_loses_packets.py`.
`ledgerline faults` then gave gaps of 1.1 and 1.6 s at the machine of the sequencer's leader, which is why leaders now step down. In 14 such faults after that, the longest was 0.62 s.

## Attempts to break it

A second review compared it with 5f342bb5, side by side. With transactions of 5,000 to 250,000 rows beside holders of locks, neither changed a seat or a leader in 70 s.
With 50 busy loops for each on two shared cores, both lost one lock and one large transaction in a minute. The older had six generations and two elections, and this one two and none.
Six pauses of 90 ms, four of 130 ms, or one of 180 ms cost no lock, whether they struck the checker, all followers or everything.
Two of 180 ms made leaders step down, and [cost a live checker its locks](a-slow-checker-lost-its-locks.md), which is mended.

The stand-in checkers of the router's stories now answer the leader's ping, as real ones do. Every other message is asserted as before, so that change is as strict.

## Cost

The leader sends up to 40 pings a second to each checker and to its two followers, from the thread that makes the cuts. No message has changed.
A checker also loses its seats when only its link to the leader's machine is cut, or when it alone stalls twice for 150 ms within a second.
After two pauses of a router, of 150 ms each, its subscribers get their streams twice for two seconds.
