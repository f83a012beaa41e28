# A quicker loop

**The problem.** Every feature passed through one crate of 33,000 lines. SQL's tests were 28 programs in the release profile, and `make test` ran its parts one after another.
**The decision.** The executor is five crates. SQL's tests are one program, with an incremental profile and no RocksDB. `scripts/run-tests` runs the parts side by side.
**The number.** After an edit of one line in the executor, one SQL script has its answer in 11 and 26 s, on eight cores that were shared with other builds.

## The crates

`executor` kept 12,800 lines. `ddl` took 7,900, `context` 7,700, `introspection` 2,700 and `bulk` 1,800. One commit removed the upward imports, and the next only moved files, so that
git carried open branches across. `scripts/check-layers` compares the imports with the arrows in ARCHITECTURE.md. Of the old words, "place" for a position in a list remains: it has about 1,900 uses, with several meanings.

## One SQL test

`make test-sql SCRIPT=cascades`, at optimization level 1. The first build takes 17 core-minutes and 1.8 GB.

| edit | elapsed | processor |
|---|--:|--:|
| A file is touched and not changed. This was meant to be an edit, whose pattern matched nothing | 9 and 12 s | 8 and 10 s |
| A constant in a plain function of `query/reader.rs` | 11 s | 10 s |
| An expression in an `async` function there, which other functions embed | 26 s | 40 s |

The files stayed where they were, and `tests/main.rs` lists them. A test fails if one is missing from that list.

Incremental builds of the *release* profile were a poor trade. They take 3 GB for each checkout, and a change in `protocol` still recompiles most crates. Eight such checkouts on 24 cores waited five to ten minutes for a build.

## Side by side

| commit | arrangement | load average | tests took | failures |
|---|---|--:|--:|---|
| 542a0c62 | Four parts at once, from the start | 400 | 323 s | Three tests of `cluster` and the asyncpg client, with timeouts and a sequencer that lost its quorum. A mutant had a stale path |
| f5dc6790 | `cluster` alone, then four at once | up to 625 | 361 s | Two of those three again. `loads` 708888716, [a bug of placement](bugs/a-dead-replica-waited-for-a-lagging-heir.md) |
| d930aa90 | The same | about 20 before it | 270 s | None |

The first two ran beside other builds and sweeps. The two are `forty_eight_journals_and_three_hundred_subscribers…` and `parts_meet_in_the_database…`. Alone they passed, unchanged. An idle cluster of that size
took 3.2 cores where e0bd83f0's took 3.6, so it had not become dearer. `cluster` starts a cluster for each core, and so it keeps the machine to itself.

`locks/a_cycle_through_a_waiting_lock_table_is_reordered.py` is expected to fail, and depends on a race. It showed its bug in eight runs of eight on 32 cores. On three crowded ones it held, with e0bd83f0 too, which would fail `make test`.

`make test` passed on a clean clone of 13a92d78, and failed on cdd7d1bb, which has the same code. The last case of `waits/rechecked_rows::every_part_of_a_waiting_statement_keeps_to_its_rows` logged 5 and 7 for 7 and 9. Under load that test fails with e0bd83f0 too, in 3 runs of 45.
By reading, the test was wrong. It let the rival commit once `pg_locks` showed a request, which may be one for a free lock that is still on its way. A commit between the loop's first two statements rightly gives 5 and 7.
It now waits for `pg_blocking_pids`, with the same cases, answers and limits. A second review found that as strict. It held in 48 runs of 48, twelve at a time, and on PostgreSQL.
