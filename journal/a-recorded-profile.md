# A recorded profile

**Problem.** A gateway's time goes mostly to [fetching code](the-conveyor.md), and a build that is guided by a profile has less of it in the way. But that build took three passes, pgbench, `llvm-profdata` and a running cluster.
**Decision.** Keep the profile in the repository. `make train` records it, and `scripts/build` needs only the compiler.
**The number.** A commit of `peak` costs 8 to 11% less, and a lone read takes 15% less. The training has not seen the on-sale.

## What it gains by itself

One source, on an idle virtual machine of 32 cores, in turns, as an ordinary role and without the gateway's cache. Each sale lasted 4 s, and every audit was clean. The profile was about an hour of commits older than the source.
The host withheld the processors for part of the second round, and of the plain build's third.

| | plain | thin LTO and the profile | and 12 threads for 16 |
|---|--:|--:|--:|
| 1,024 connections, µs for a commit | 1,042 / 1,049 / 1,140 | 922 / 1,051 / 969 | 810 / 978 / 820 |
| commits a second | 20,147 / 19,294 / 17,078 | 21,938 / 18,053 / 19,977 | 22,934 / 17,622 / 23,052 |
| 4,096 connections, µs | 812 / 845 / 906 | 724 / 847 / 756 | 699 / 809 / 714 |
| commits a second | 25,771 / 24,047 / 22,110 | 28,352 / 22,463 / 26,517 | 25,768 / 21,372 / 25,304 |
| p99 of commits, ms | 81 / 100 / 127 | 75 / 114 / 87 | 76 / 78 / 64 |
| pgbench's `peak`, commits a second | 11,049 / 10,928 / 9,550 | 10,957 / 9,143 / 10,953 | 12,109 / 11,676 / 12,457 |
| A lone checkout, ms | 3.24 / 2.92 / 3.01 | 2.51 / 2.76 / 2.70 | 2.60 / 2.64 / 2.65 |
| A lone read, ms | 0.365 / 0.365 / 0.439 | 0.307 / 0.310 / 0.309 | 0.303 / 0.323 / 0.269 |

Twelve threads are cheaper, but their highest rate is 5 to 9% lower, and heavy statements would have a quarter fewer cores. So the default stays, and `--gateway-threads` is the operator's choice.
To pack connections on few threads until those are busy would need sessions that can move, since a pool connects before it works. That was not built.

## The options

| | |
|---|---|
| Train in every build | No. It needs tools, free ports and two more passes |
| One unit of code generation for each crate | No. A profile knows a private function by its unit's number, which an edit can change, so this would age better. But the build had not ended after 450 s, and with sixteen units it takes 281 |
| More code counted as hot, and cold blocks split off | Not measured. It was built beside the one before, and the two were stopped after 900 s |
| Leave out the functions that never ran | Kept, so that they are compiled as usual and not as cold code. Not timed by itself |

We guessed wrongly that one unit would hide behind RocksDB's compilation. The largest crates follow one another, each on one core, and linking begins only then.

## How it ages

A function that has changed is compiled without a profile, so an old profile costs only speed. Names include a hash of the compiler, the platform, the version and the dependencies. After a change of any of those, or on another
processor than x86-64, little or nothing matches. `size -A target/dist/ledgerline` shows that: `.text.hot` has about 3 MB while the profile fits.

The profile of 0.4 was recorded before `scripts/train` had its part on one machine, so it has seen no reports and little bulk work. Those have not been timed with it.
