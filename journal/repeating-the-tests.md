# A clean clone, and the same tests many times

Every crate's tests passed where they had been written. That says little about a newcomer's `make test`, so we
ran it from a fresh clone, and then repeated the tests of the real binary: 28 times on a shared 32-core machine
with a load average of 100 to 300, and 4 times on two cores.

| what failed | how often | cause | cure |
|---|---|---|---|
| The tests of `sql` and `simulator` did not link | Always | `pg_query` and LZ4 both bundle xxHash. We had all been using another linker than the default, and the binary itself linked only thanks to the order of its libraries | One flag, in `crates/operate/ledgerline/build.rs` |
| `restore`: "snapshot too old" | 2 of 28 | A checker that takes over a seat refuses older snapshots. That error is final for a backup, which cannot move its snapshot, and `restore` shared the rule | It tries again. With checkers paused or killed meanwhile, 6 of 6 restores failed before, and none of 6 after |
| `verify`: "the cluster is not running" | 1 of 28 | No node had answered within a second, most likely because the machine had stalled | Silence is waited out for 20 s. Refused connections still fail at once |
| The fault test: the benchmark beside it gave up | 1 of 4 | The first restart came before it had connected | Faults start once the sale has an order, so they always strike in mid-sale |

I had expected timing assumptions in the tests. Two of the three rare failures were bugs in the commands instead.
