# A lost check waited for its deadline

## How it showed

In the promise check of 60753cf3 (seed 948171783), a healthy gateway committed nothing for 1.13 s while the switch of a checker's machine kept pausing for about 250 ms. D6 promises under a second.
The reproduction showed 2.73 s.

## Cause

A link that goes around a switch loses what is on its way. A check was never sent again, so its attempt waited for its deadline. The pauses before had doubled that, up to two seconds.
Traces showed one attempt that went void after 0.3 s, and a second that waited 0.9 s for a check that was lost.

An append that was lost waited for the same stretched deadline.

## Fix

- When the connection to a checker breaks, or a detour to it is taken or left, the checks that it has not answered are sent again. They go under a higher revision, which replaces the earlier one if that did arrive.
  An early check that may be lost no longer serves at `COMMIT`. No copy is kept of a check of over 2,048 keys, so that one still waits for its deadline.
- An append cannot be repeated. So an entry of up to 80 KiB gets a deadline of its own when it is sent: 250 ms, or three times what ordering usually takes. That is never later than its grants allow.
  It doubles while nothing is ordered, and does not apply after eight void attempts, or after 2.5 s, which is half of a commit's patience.
  After an attempt that it has cut short, the commit's patience begins anew. So a commit has at least as many full attempts as it had before.
- For a second, a gateway shuns a journal's leader on another machine that has been silent for 100 ms or has lost its connection, if there is another journal.

## Tests

Those in `crates/commit/transaction/tests/losses.rs`, and `tests/bugs/cluster/commits_go_on_while_a_switch_keeps_pausing.py`.

## Attempts to break it

A second review traced a repeated check beside the first, an early check and a recall, and found no way for two rivals to commit: only the latest revision is relied on, and an entry's deadline only shrinks.
Rival increments lost nothing under 40 busy processes on four cores, 2 to 15% loss on every link, or large entries on links of 100 Mbit/s.

It found one regression. When every sync suddenly took 500 ms, the attempts that were cut short used up a commit's five seconds, and plain updates got 40001 that had not before.
Hence the rule about half of the patience. With syncs of 500 and 650 ms, 8 of 43 updates failed without it, 1 of 44 with it, and none of 52 before the fix.

A third review removed the rest, by having the patience begin anew. Under the same syncs none of 205 updates failed then, against 7 of 165 before the fix, all seven at 650 ms.
It also checked that each rule's test fails without that rule. The test of slow checks had been given 10 s of patience, so it added one with the usual settings.

A fourth review tried the renewed patience with eight clients at two gateways, while all journals, sequencers, routers or checkers were frozen in pulses of 0.3 and 0.7 s, and for 16 s. Journals also had pulses of 1.2 and 2.5 s.
Of some 17,000 transactions none was lost, doubled, or stored after a 40001, and none took over 8 s. Pulses of up to 1.2 s failed none. Patience begins anew at most eight times, since no later attempt is hurried.

## Cost

A gateway copies the footprint of each check that it makes at `COMMIT`. An entry that takes over 250 ms, and three times as long as usual, now goes void where it might have committed. No message has changed.
A commit whose entries are appended and never ordered gets its 40001 up to about five seconds later.
