# A bad day

**The problem.** On one day the median host withheld 15% of its time, and one in nine over 40%. No rate held 100 ms, and slow reads spent 466 of their 502 ms waiting for a connection.
**The decision.** Steering takes readers from a starved gateway only as far as the others have room. A writer's lookup leaves a machine as soon as that stalls. The simulator has that day's hosts.
**The number.** In the simulator that day takes a commit's p99 from 55 to 107 ms. So it still costs much, and no one role is to blame.

## What each role costs

`contention --gateways 23 --rate 165000 --scale 20 --threads 1 --clients 60000 --seconds 8 --bad-day --starved-roles ROLE`, as the superuser, with seed 0. The rows marked † have `--scale 25` and a later build, whose calm figures are the same.
A stall stops a whole machine, and lasts up to 4 ms more than its host's percentage, and 40 at most. We guessed that: the record has only the echo's p99 of 31 to 47 ms.

| starved | commit p50 / p99, ms |
|---|--:|
| nothing | 35.9 / 55 |
| routers | 36.8 / 59 |
| gateways, on the calmer half of the hosts † | 37.1 / 62 |
| storage | 37.4 / 66 |
| the sequencer, without placement | 41.2 / 76 |
| checkers, without placement | 39.4 / 89 |
| all, without placement | 60.1 / 124 |
| all, with placement † | 48.8 / 107 |

The sequencer is what is left without a way around. With placement and seeds 1 and 2 it still gave 63 and 82 ms. Its leader moves only to a voter, and a follower gives way to a spare only after five rounds, which is most of such a run.

**A failed try.** Counting a host as starved from 12% in place of 25% changed nothing: 63.2 and 81.3 against 63.2 and 81.5. With every role starved, three seeds agreed within 2 ms too.

**Another.** A proxy excuses a follower for a whole tick, since its answer may wait for a cut, and that could hide a starved one. [Excusing half a tick](patches/a-smaller-excuse-for-followers.patch), and only answers that came with a cut, gave 57.0, 62.9, 78.1, 84.5 and 59.2 ms for seeds 0 to 4.
Without it they were 57.5, 63.0, 79.2, 81.5 and 61.2, with up to 2,300 fewer packets a second at the leader. The costly seeds have a stalling leader or two bad followers, we guess, and no choice of whom to ask helps there.

**Followers that stayed.** Each move of a follower doubled the wait for the next, up to a minute, in case the work itself starves its machine. On a day when starvation wanders, that soon left bad followers in place.
The wait now starts afresh once the new follower's machine has stayed calm for five rounds. In placement's model, with another follower starved every 15 s, each is relieved within 8 s. What so many moves cost a sale is not measured.

## A storage machine that stalls

A thread asks each store seldom, so a stall was noticed only when one of them was overdue, after some 30 ms on such a day. It asks each home *machine* in every round. So a machine that has been silent for a quarter longer than its answers take, while others answer, is now passed over, and its lookups are hedged at their first review.

| storage starved, seeds 1, 2, 3 and 11 | commit p99, ms | lookups for each commit |
|---|---|---|
| before | 63.8, 70.0, 65.3, 69.4 | 6.00, 6.38, 6.10, 6.41 |
| after | 62.5, 68.4, 64.6, 68.0 | 6.12, 6.54, 6.21, 6.43 |

That is a tenth of what starved storage costs. We had hoped for half. Most stalls are shorter than the 10 ms before a first review, and the worst machines were shunned already. A calm run is unchanged.

## Why reads waited for a connection

With two pools the load generator gives half of its connections to each, so 4,000 meant 2,000 for reads. At 36 ms a read, those carry 55,000 a second, and each reading gateway was offered more. So the gateways need not have been short of processors at all.
Steering made it worse in three ways:

| fault | now |
|---|---|
| A quarter of all weight could be withheld, however full the others were | The team withholds from readers only what keeps its mean fullness under 85% |
| The writers' pool shrank by what starved gateways *wanted* to withhold, which has no cap | It goes by what they do withhold |
| Gateways that were starved in the same review each took the whole allowance, for half a second | Each reckons its peers' wishes from their delays |

A gateway's fullness is the share of time in which its threads want a core, or twice the share of its connections that are in use. One that is full, where the median is not, also sheds readers.

In the model of twelve gateways that are 70% full, with three starved, the others used to be offered 93%. They are now offered 85%, and the starved ones keep three tenths of their weight. **None of this has run on real machines.**

**A failed try.** We first took the room from each gateway's fullness divided by its weight. But a weight falls a second before its clients leave, so the team seemed to gain room by withholding. The sum of the fullnesses has no such lag.
