# Checks, read a second time

**The problem.** A review of 95cb781 found eight checks that had been loosened, or were weaker than they looked. The fixes since have changed more.
**The decision.** An independent review either shows that each is as strict, or puts the strictness back.
**The number.** Five of the eight had lost something, and have it back. Three had not.

## The eight

| check | verdict |
|---|---|
| `ledgerline faults` passed with gaps, and excused slow reads | **Mended** by [two new verdicts](bugs/the-fault-test-passed-with-gaps.md). See `--untimed` below |
| d9866f4: a finished copy is looked for only within its present range | **Put back.** If the range had just been split, only its first part was looked for. Now each part is that the node still keeps. That happened in 2 of 3,000 storms. Placement never counts such a word, so no rule had been out of sight |
| 7a849b5: the oracle does not ask what an insert passed over | **Put back.** 4bb74a1e had already limited the excuse to transactions that only insert. But the system needs it only after a checker has said "too old", and so the oracle now grants it only then. What is left is the design: the transaction [reads everything again](three-failures-explained.md), and the oracle checks that nothing differs |
| 10ffb1e: wide scans read a table's guard | **As strict.** No verdict changed. Checkers do not see the rows of an emptied table, so every reader must read its guard, and the simulator's client had not. SQL does: a serializable write skew against `TRUNCATE` got 40001 by a scan, a key, an index and a view |
| eb81d0b: seven mutants were removed | **As strict.** Each was planted again, and fails a test of its own crate that `make test` runs. The list is below |
| 7124e0d: a statement of 20 MB became one of 3 MB | **Put back.** A statement under 16 MB did not show that a gateway takes large ones again once its memory is freed. The test now has both. It waits for the large one, since the allocator returns the memory within half a second and not at once |
| 2f052cc: pretix may oversell its first event by seven tickets | **Rightly loosened,** by reading. The old check failed [on PostgreSQL too](real-applications.md#one-ticket-too-many), since pretix takes no lock there. The event in which it does lock allows no ticket too many, and is the large one when a machine is killed |
| `types/tests/conformance` was ignored | **Put back.** It starts a PostgreSQL of its own, and takes 75 s of `make test`. It also fails unless nine answers in ten could be compared and were the same. On a system that ships another version than 15, it says that it is skipped |

The conformance test compares 780,471 calls, of which 746,073 agree and 26,974 are refused. It gave the very same counts with the clock set to July.
It fails only on another *value*. For 5,982 calls just one side has an error, and for 1,415 the codes differ. Those are counted, and not judged.

| the mutant | the test that fails |
|---|---|
| A router merges by index, whatever the term | `what_is_not_known_to_be_committed_counts_only_in_its_own_term` |
| A twin passes on what may not be committed | `a_twin_that_asks_for_another_term_is_given_only_what_is_committed` |
| A journal reports the middle of a large entry | `no_replica_reports_the_middle_of_a_large_entry` |
| A grant from a later snapshot is used | `an_early_grant_serves_only_within_its_span_and_its_generation` |
| An older revision replaces a newer | `a_revision_replaces_an_earlier_one_and_never_a_later` |
| A grant that has run out, or one of an old generation, confirms a tentative read | `it_shows_a_row_unchanged_only_within_the_same`, for both |

With the stricter oracle, 3,000 storms from seed 41000000 and 4,000 from 42000000 pass. In the first, a commit read everything again 2,646 times.
Another review looked, by reading alone, for a way in which the two stricter checks could accuse a sound system, and found none. A commit reads everything again only after a checker's refusal, which the oracle hears.
And every part of a split range begins after the last epoch on the disk of a node that has not heard of the split, so the node takes on each part as it does the first.

## Changed since 95cb781

| change | verdict |
|---|---|
| A stale word about a range that was [merged since](bugs/a-stale-word-fails-a-storm.md) is checked against the node's own ranges | **As strict.** The disk must have all that was claimed. Before, it was asked for keys that nobody had claimed |
| The oracle passes over the load of a founder that has flushed nothing | **As strict.** Only a word from before the last change of the ranges is passed over, and that is just what placement does not count of a joiner. The node's next word is checked |
| In the routers' stories, the stand-ins for checkers and storage answer pings | **Narrowed.** They answered anybody, where such a message used to fail the story. Now only a checker answers, and only the sequencer |
| `make test` runs `faults` with `--untimed` | **As strict as before.** It skips only the two new verdicts. So `make test` still passes a gap of any length after which the cluster recovers. Only the simulator judges gaps there, and `make test-slow-bugs` does so for real processes |
| A commit that has only locked may [end in 40003](bugs/the-fault-test-blamed-a-commit-in-doubt.md) | **Rightly loosened.** It is for that one `COMMIT`, which goes through a journal |
| The scenarios in SQL have [a longer queue for the disk](bugs/the-simulator-left-a-scan-no-room.md) | **As strict.** It is a smaller load, with the same verdicts |
| A row whose shared lock was given back by `ROLLBACK TO` may change | **Rightly loosened.** PostgreSQL frees it too. The read still counts at `SERIALIZABLE` |
| `hostile-statements` gives each client [a process](bugs/hostile-statements-timed-its-own-threads.md) | **As strict.** The statements and limits are the same, each client's failures are collected, and one that dies fails the run |
| In Raft's storms with twins, a life [may stop for its twin's pulse](bugs/two-lives-counted-the-same-pulses.md) | **Rightly loosened.** It is only one for which a later tenure has been claimed, which those storms already took for replaced. The group must still recover and keep its commits |
| Two tests of `replication` expected a net effect, and a third [makes its slot later](bugs/a-write-from-before-its-publication-came-as-its-net-effect.md) | **As strict.** All their stories remain, with exact outcomes. The third's old order is in a new test, where the commit now succeeds and is sent in full |
| Lost disks no longer excuse a lost row log, and no lock may have two holders | **Stricter** |

The simulator puts a machine back with its memory only if both peers have heard from it since. The other case is [a known issue](one-history.md#what-is-left).

## Changed since 18dfe327, and two older changes

These verdicts are by reading alone.

| change | verdict |
|---|---|
| `fuzz-outcomes` also reads by cursors, portals and prepared statements | **As strict.** The verdicts are the same. Up to two in five reads take the new ways |
| The integrity fuzzer has one more kind of rewrite, more stalls, and counts an index's entries | **Stricter.** It now looks for orphans after a migration, and not between its statements. There the key had just been dropped, or was not being changed |
| Two mutants quote new lines | **As strict.** Each removes the same step. Its line now also serves `nesting.rs`, so a mutant could be caught there alone. They were not planted again |
| The simulator's `restart_node`, and five more fixed seeds | **Stricter.** `restart` does what it did, and no seed has gone |
| `a_superuser_draws_no_number_from_a_closed_source.py` has a second role | **Stricter.** The first check and the mark are as they were. The second check is reached only once the first holds |
| `hostile-statements` has crowds, long rows and definitions | **Stricter.** No limit was raised and no statement removed, and there are two new verdicts. Seed 1, which `make test` uses, now deals other statements, and storage has 256 MB |
| `hostile-statements` looks at its clock before it takes an answer | **Stricter.** A script whose answers keep coming is now cancelled or hung up on in time |
| `PROMISES.md` lost 21 lines | **No promise was weakened or dropped.** Two rows name more checks. The rest was the list of caveats: each is still there, has a test, or is said to have gone. Of a silent gateway's `DROP DATABASE`, only the code has changed: it fails with 40001, which B8 allows |
| `ARCHITECTURE.md` says that an override of the sequencer may lose the last epochs | **Not weaker.** At 95cb781 the runbook said that forcing an old or empty disk "can lose acknowledged commits", and it is still only then. D105 is unchanged. The sentence had left that condition out, and now has it |
| b7d6e0da: `compare-protocol` excuses the refusal of `FETCH` by its new words | **As strict.** The old words no longer occur. The new ones excuse only a portal that returns no rows, where the old excused any but a `SELECT`. So a write with `RETURNING` must now answer as PostgreSQL does. The refusal of a portal of `FETCH` or `EXECUTE` is not excused |

## Changed since 8d6fb8a7

These verdicts are by reading alone.

| change | verdict |
|---|---|
| 52116e58: the benchmark runs its connections in batches, and has one timer for each | **As strict.** Latency still runs from a fan's arrival to the moment at which his last answer is handled, so a wait for the batch counts. The time limit starts where it did. `shop.rs`, which checks each answer, and the search for acknowledged orders are unchanged |
| The client writes Bind itself, and reads messages in place | **As strict.** It sends the same bytes, and still rejects a parameter that does not fit, a message of a wrong length and an early end |
| 8d6215fa: the audit has storage pick the paid orders, and count the rest | **As strict.** It books the same orders against wallets and seats. One that the filter missed would leave both out of balance |
| The loaders draw the history's batches from a sequence | **Stricter.** Every load now ends by looking for each batch, where only a resumed one did |
| 8f8c4c24: with `--buyers` and `--steer`, a fan whose event is sold out at his part draws another | **No easier.** The event on sale keeps its quarter of the checkouts, and a second draw crowds the others onto fewer events. It begins after about 10,800 cold checkouts for each event, times the buyers' share of the parts. The check of stock lets such a run have about a quarter fewer events |
| The same: a part's share of the fans may now be nothing | **As strict, with an older hole.** Each part thins its own arrivals by the weights that it has heard. If the parts disagree, or one is at its cap, some fans are nobody's and get no outcome. A round passes by its p99s alone. So a result is the commits and reads that were *served*, and never the offered rate. The three runs at 19,000 served 98.7% of the commits and all the reads |
| 55d8c395: a client of the recorder gives up its row if its helper has no connection | **As strict.** It had held that row while it waited for a dead gateway, so the loop's wait was the recorder's own doing. No rule or limit has changed. A round that is given up is not judged for its rows, as before |
| 10a10945: the recorder ends a `COPY` whose connection has closed | **As strict,** by another reader than its author. It is recorded as lost, and the limit on patience still counts as giving up |
| a3d2e64e: the benchmark counts the fans who draw again | **Stricter.** Its old test builds the same catalogue by a helper |
| 25491c1a: the story of a half-written epoch slows its flushes, where it held them | **As strict.** Its assertion is unchanged. The simulator now has slow flushes too, and catches that story's mutant |
| A story of the checker is renamed, and two reproductions lose their marks | **As strict.** Their bodies are unchanged |
| Nineteen mutants are now caught by a test of their crate | See [the mutants](all-mutants-in-one-build.md#release-04). Their edits are unchanged. Nobody but its author has read this change |
