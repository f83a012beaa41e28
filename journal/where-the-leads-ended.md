# Where the leads ended

A review of 95cb781 left nine things that had been seen and had no reproduction, and four caveats that the documents had put in place of a fix.
This is how each stood on 60753cf3. What it says of marked tests is as on 95d1de0c, but for the last four in their table, which came later. Runs are those of [the promise check](the-recorders-first-runs.md).

## Seen, and not explained

| | what was seen | its end |
|--:|---|---|
| 1 | Gaps of 1.67, 2.68 and 3.68 s on a shared disk, the last with no fault | **Not seen again, and not proved.** A stall of that disk is the likely cause. Runs 26, 38 and 54 had their data in memory, and no gap of a second after a kill or a freeze. Nor had runs 73, 76 and 81, whose longest gaps were 0.53, 0.84 and 0.56 s |
| 2 | With 300 subscribers, commits stop every ten seconds beside an old snapshot | **Fixed:** [all storage saved it at once](bugs/all-storage-saved-a-snapshot-at-once.md). Run 43, which still had such gaps, was before the fix. After it, `wide` passed in runs 57 and 68, with `--slowness 4`. The longest gap of run 68 was 0.34 s |
| 3 | A gap of 4.4 s when the leader's machine lost power | **Not seen again, and not proved.** In that run the recorder itself stood still three times, for 2.7 to 5.9 s. It now [notes such stalls, and fails on a gap without one](bugs/the-fault-test-passed-with-gaps.md). The gaps of 4 s at the leader's switch were [a bug, and are fixed](bugs/a-switch-stopped-all-commits.md) |
| 4 | "Snapshot too old" in 12 of 20 large transactions, and 23 of 64 rewrites acknowledged | **Fixed** where there is no rival: [a checker's short past](bugs/long-work-failed-without-a-rival.md), and [its lost locks](bugs/a-backfill-failed-with-its-checker.md). A reproduction takes ten transactions of 290 MB through kills and `scale`. So is [a load at PostgreSQL's READ COMMITTED](bugs/a-load-lost-its-tables-lock.md), also [beside an unrelated change of schema](bugs/a-strangers-migration-failed-one-without-checkers.md). A load after a `TRUNCATE` [still fails with another machine](bugs/a-load-failed-with-another-machine.md), and has a marked test. The share of rewrites has not been measured again |
| 5 | Three hours of `scripts/hostile-statements` failed on time | **Fixed.** [Two loops had no checkpoint](bugs/two-loops-had-no-checkpoint.md). The script also [counted its own waits](bugs/hostile-statements-timed-its-own-threads.md). [An hour has passed since](earlier-figures.md#hostile-statements) |
| 6 | 4% of the regression statements neither agree nor are refused | **Read, and five bugs fixed:** [the rest of the regression scripts](the-rest-of-the-regression-scripts.md) gives the cause of each. Later fixes mended [two forms of later syntax](bugs/later-syntax-was-accepted.md) and [doubtful names and locks](bugs/doubtful-names-and-locks-were-misjudged.md), but the scripts were not run again. [Forgotten options](bugs/the-catalogs-forget-options-without-effect.md) and [grouping by a cast](bugs/grouping-by-a-cast-grouped-its-column.md) are fixed too, but for rare cases that have marked tests. Most of the 61 errors for rare forms have none, and those where both sides fail with different codes were not sorted |
| 7 | The lists of what differs, and what the journal calls unmended | **Gone through, and fixed in part.** [Seven admitted differences](bugs/small-differences-were-admitted.md) are fixed, and others went with the fixes of locks, stored SQL and replication. [Below](#lead-7-entry-by-entry) is what the documents still list. Some of it is no choice of design, and has no test |
| 8 | Two reads of 3.05 and 3.69 s, in a flurry of faults around a `scale` | **Likely fixed, and not proved.** [Each lookup had two seconds](bugs/each-lookup-had-two-seconds.md), which gives just such times. No recorded run from 18 to 81 broke that limit. The record was not kept, and its seed now deals other faults |
| 9 | With one subscriber frozen, a sale once fell to 0.71 of its rate | **Not seen again, and not explained.** Three further runs had given 1.03 to 1.07, and three with nothing frozen 0.90 to 1.14. [On 782cca0b](#lead-9-measured-again) five gave 1.02 to 1.13 |

### Lead 7, entry by entry

Each entry under "What differs" and "Known shortfalls" in `docs`, and each difference in the isolation specs, was compared with the documents of 95cb781 and with the marked tests. That was done by reading. Refusals with 0A000 are left out, unless a fix brought them.

**Choices of design that 95cb781 documented**

| where | what |
|---|---|
| [Queries](../docs/sql/queries.md) | The order of rows without `ORDER BY`, uniqueness at the end of a statement, which of several errors is raised, and `EXPLAIN`. A portal starts at Execute. Five kinds of cursor make their rows early |
| [Schema](../docs/sql/schema.md) | Hash, BRIN and GIN indexes. The limits of composite types, domains, extensions and functions in checks. Options that do nothing. The rules of temporary tables. A busy sequence has gaps |
| [Types](../docs/sql/types.md) | The last bit of functions of floats, the history of time zones, and ICU4X's order for every locale |
| [Catalogs and roles](../docs/sql/catalogs.md) | Expressions are shown as written, and built-in functions are not listed. Creating a view takes the right to read its sources |
| [Routines](../docs/routines.md#what-differs) | A handler catches no conflict, and two inserts of one key are a conflict. A set is made at once, notices come at the end, nothing is inlined, and a trigger takes ownership |
| [Replication](../docs/replication.md#what-differs-from-postgresql) | A table without a key is published whole. Transaction ids repeat, a slot's position is saved every 10 s, and there are 64 slots |
| [Isolation specs](isolation-specs.md) | Stronger levels say 40001 at other times. Queries and upkeep take no lock, a change of a table keeps all writers out, queues are fair, and the youngest is a deadlock's victim |
| [Shortfalls](../docs/promises.md#known-shortfalls) | A new snapshot waits for a cut that may be committed |

**With a marked test,** and so among the [known issues](../README.md#known-issues). Those also list bugs that came from no lead.

| what | in `tests/bugs` |
|---|---|
| The rarest groupings and casts of records, a change of a table in a loop over a join, and rows with triggers that hold each other | `queries/the_rarest_statements_that_postgresql_rejects_are_rejected` |
| A deferred `SET DEFAULT` to the deleted key, a key that names a column twice, a returned row of other lengths, and `trunc` of a literal pass, and `row.function` fails | `queries/odd_keys_and_types_fail_where_postgresqls_do` |
| The fields of a variable that is declared like a composite column cannot be named, odd rows do not fit it or a function's outputs, and a few invalid `INTO` lists and `%TYPE` declarations pass | `queries/odd_rows_in_routines_are_taken_as_in_postgresql` |
| A trigger may rewrite another row with equal values, where PostgreSQL fails with 27000 | `queries/a_cascade_fails_where_postgresqls_does` |
| After a wait, a volatile function is called less often | `locks/a_volatile_function_is_called_for_a_row_that_is_then_left_out` |
| A lock above a join takes fewer rows of a sorted subquery than PostgreSQL's | `locks/a_lock_above_a_join_takes_all_rows_of_a_sorted_subquery` |
| A waiting statement takes new rows once thousands of keys have changed | `waits/rechecked_rows::a_waiting_statement_takes_no_new_row_after_very_many_keys_have_moved` |
| A cycle through a waiting `LOCK TABLE`, which PostgreSQL ends by reordering a queue, gives 40P01 | `locks/a_cycle_through_a_waiting_lock_table_is_reordered` |
| An empty `"char"` is padded by a cast, an aggregate of a domain gives the base type, and access lists have the type `text[]` | `expressions/rejected_statements::a_few_rare_values_have_postgresqls_type_and_length` |
| A few missing functions and rare spellings of intervals get another SQLSTATE, and a few calls that fail in PostgreSQL have an answer | `queries/rare_calls_and_spellings_end_as_in_postgresql_or_are_refused` |
| Some subqueries in grouping sets, and some overloads and drops of columns, are refused | `queries/rare_forms_of_supported_statements_are_not_refused` |
| A locking cursor with a volatile query locks all its rows at once, and `ALTER SEQUENCE` does not wait for a transaction that has called `nextval` | `locks/a_volatile_cursor_and_nextval_lock_as_in_postgresql` |

**Neither.** These have no marked test. The first group was documented at 95cb781, but no design calls for it:

- `scripts/compare-protocol` lists small differences in the protocol.
- Routines and stored views may have the syntax of later versions. That is now left on purpose, so that old dumps restore.
- `lock_timeout` has another message. A query of `pg_sequences` waits for nobody, [on purpose](bugs/pg-sequences-waited-for-a-change.md).
- Like the volatile one above, a locking cursor may lock all its rows at once if it locks in a subquery, or follows a load. A loop with no `EXIT` may take the rest of its rows at once. At 95cb781 every cursor and loop did.

The second group was written down later, as the price of a fix:

- An index that depends on the time zone serves only its author's, and one on `jsonb` under a language's order serves only equality. A view shows a renamed column by an alias.
- `REINDEX` within a transaction fails with 40001 beside a writer. A temporary index is not rebuilt when another session changes its meaning.
- New refusals: `set_config` in a check, [on purpose](bugs/a-check-hijacked-the-importer.md); sorting some unlike records; a transaction id in octal; and a bound locking query whose table was altered, where PostgreSQL fails the change itself.
- A swap of unique values is sent with a NULL in between, or fails. A stream stops at a huge write from before its publication. A large transaction fails if its table is published meanwhile, and published rows count more towards its size.

Most of what the journal's pages list as left is about speed. These are not, and have no marked test either, since each takes a fault or a crowd:

- [A lock that is given back during a hand-over](locks-that-went-unnoticed.md#what-is-left) may stay until its transaction ends.
- [A load may keep failing](a-laggard-that-never-caught-up.md#what-is-left) while its journal is full, and [a cold cache may not fill](ten-times-the-clients.md#what-still-falls) under a crowd.
- [A transaction of thousands of writes](read-committed.md#still-open) at PostgreSQL's READ COMMITTED may not survive the replacement of a checker.
- [A group waits for a replacement](bugs/two-empty-voters-wait-for-each-other.md) if a machine is lost in one brief moment of its recovery. That was found by reading.

### Lead 9, measured again

One cluster of 782cca0b had two gateways, three journals and twelve subscribers, on eight cores of its own and with its data in memory.
It ran `bench cold --connections=64 --seconds=16` again and again, at about 2,600 commits a second. In every other sale a subscriber, chosen at random, was frozen for the second half.
Each figure is the rate of the last eight seconds over that of the six before.

| | each sale |
|---|---|
| one subscriber frozen | 1.13, 1.13, 1.02, 1.09, 1.10 |
| nothing frozen | 0.93, 1.04, 0.95, 0.95 |

No request failed in those nine. A tenth sale, with nothing frozen, ran out of seats and does not count. The first run's settings were not kept, so these may differ from them.

## Caveats

| the caveat | its end |
|---|---|
| The gap of under a second "is missed", a read may take 3.1 s, and large transactions fail with no fault | The first has left the documents: the cause was [a switch](bugs/a-switch-stopped-all-commits.md), and [lost packets](bugs/a-machine-that-lost-packets-stopped-commits.md) gave such gaps too. The second has left the shortfalls, with lead 8. The third is lead 4 |
| A transaction that has only locked rows "has sometimes failed" | **Fixed but for one case,** and gone: [fewer checkers freed locks](bugs/fewer-checkers-free-locks.md), [a late holder was too old](bugs/a-late-holder-is-too-old.md), [very many locks were lost](bugs/many-locks-are-lost-in-a-hand-over.md), and so were [some between two quick generations](bugs/locks-were-lost-between-two-quick-generations.md). [Rows that are locked after a change of checkers](bugs/rows-locked-after-a-change-of-checkers-could-not-commit.md) can be committed, [whatever else was read](bugs/a-late-lock-failed-for-what-else-was-read.md), unless their table has been very busy, which has a marked test |
| A slot is lost when three disks are replaced one at a time | **Fixed,** and gone: [the row log is repaired like rows](bugs/a-slot-is-lost-with-moves-and-repairs.md) |
| A transaction locks no more than 16,384 rows | **Fixed,** and gone: [every row is locked](bugs/rows-beyond-a-limit-are-not-locked.md). Beyond 2,097,152, `FOR UPDATE` fails with 54000. The 16,384 that remains in docs/isolation.md bounds only what is confirmed in the background |
