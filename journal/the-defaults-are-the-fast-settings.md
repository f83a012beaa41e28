# The defaults are the fast settings

**The problem.** The headline needed `--pin`, `--gateway-cache 0`, `--beat 0` and a layout made by hand.
**The decision.** Threads pin themselves where that is safe, gateways take turns at trying their caches, and `plan --rate` gives each host its role.
**The number.** For 99 hosts of 8 cores and the target, `plan` gives 58 gateways, 18 for storage, 5 for checkers, and 6 each for routers, followers and the sequencer. By hand it was 56, 18, 7, 6, 6 and 6.

## Pinning

It took a commit's p99 [from 80 to 64 ms](the-full-attempt.md#settings), and was off because two clusters on one machine would choose the same cores. So it is now on only where the process has a network card of its own, no quota, four cores and an address that is not loopback.
That leaves out containers and network namespaces. A thread that then waits for its core longer than it runs, and for a quarter of the time, goes free for a minute. At the target a worker waited 20% of the time and ran 37%.

With `--pin` on three cores that builds kept full, the threads took their cores at the start and had left them again under load. The rule for turning it on by default has no test, since tests run on loopback.

**A trap.** A thread inherits its parent's core. With `--pin`, a long function that was sent to a helper thread shared the one core of the worker that it was to relieve. Helpers now take the process's cores.

## The cache

With the default cache the p99 was [78 ms in place of 64](the-full-attempt.md#settings), although no table of the sale stays cached. By reading the policy: a gateway that only reads cannot know how often a table changes, so it follows the table to find out.
All did so at the sale's start, and again after 3, 10, 22, 48 and 99 s, so each time the routers streamed the whole sale to 33 more machines. We did not see that on real machines.

Turning the cache off in wide clusters would have cost an application's quiet tables their round trip. Instead a gateway waits for its turn, 0.3 s on average for each gateway beyond four. In a model of 56, at most four follow the busy table at once.

## The layout

The rates for each core are those of the run at 165,000. What no role needs goes to the gateways, since each further machine of storage or checkers costs every buyer 1,000 packets a second. For the same reason checkers have five machines in place of seven: they used 12 cores.

Each gateway leads one journal before any leads two. Two for each buyer would leave the calm readers without one, and so unfit to take over on a bad day. Each busy leader also costs its machine about 2,500 packets a second.

## The batching knobs, each alone

`cost.py --accounts 100000 --events 8 --seconds 4 --rate 2500 --connections 512`, on 60a5c3ef and eight cores of one machine, three times in turn:

| | the defaults | `--beat 0` | `--nap 0` |
|---|--:|--:|--:|
| µs for a commit at 2,500 a second | 1,453 / 1,385 / 1,342 | 1,665 / 1,604 / 1,720 | 1,407 / 1,531 / 1,506 |
| commits a second, flat out | 5,328 / 5,051 / 5,130 | 3,234 / 4,213 / 4,225 | 4,093 / 4,268 / 4,280 |

Each is worth about a fifth of the highest rate, so both stay. We had expected to delete the naps. `--packets` was not measured again.

**Between machines the beat stays at 3 ms.** On the target's layout, `contention --gateways 23 --rate 165000 --scale 25 --threads 1` gave a commit 35.8 / 55.0 ms with it, and 33.7 / 53.0 with `--beat-millis 0`. Refusals gained the same 2 ms, so it is the snapshots' and not the commits'.
It cost the sequencer 23,400 packets a second in place of 15,100, which suggests that impatient threads went around their proxies. At a gateway's real rate they cannot. On real machines `--beat 0` had gained 0.5 ms, within the noise.
