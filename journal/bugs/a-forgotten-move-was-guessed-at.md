# A forgotten move was guessed at

## How it showed

Under PostgreSQL's READ COMMITTED, a statement that had waited took rows that were inserted meanwhile, if its rival had changed more than about 10,000 primary keys, or the checkers had forgotten a change of one.

Three more faults were of the same kind:

- Once the checkers had forgotten a deletion, a row that was inserted at the same key passed for the old one.
- A loop that locks each row in its turn started afresh after any move at all.
- A cursor's `FETCH` gave a row as it had been, if the checkers had forgotten its change. Only the commit failed.

## Cause

Only [checkers knew where rows had gone](a-moved-row-could-not-be-told-from-a-new-one.md), and they have only memory. Without their word a statement started afresh, or took the row at a key to be the one that it had found there.

## Options

| option | verdict |
|---|---|
| Fail whenever a checker does not know | After a failover it does not know that *nothing* moved either, so ordinary waits would fail |
| A stored marker for each table, and a failure only if that has changed | It fails where the answer could be had, and still guesses at a row that was deleted and inserted again |
| A table of moves | Somebody has to collect its garbage, and it has no deletions unless every `DELETE` pays for a row |
| An identity in each row | It changes how all rows are stored |
| A second log in storage, of deletions and moves alone | It is quick to read, but costs a write in each epoch that deletes anything, be it an index entry |
| **Marks in storage's change log** | That log already names each changed key with its epoch, on disk, at three replicas, and knows what it covers. Only reading it is dear, and that is rare |

Only the last was built.

## Fix

- In the change log, a key whose row was deleted is followed by two bytes, and one whose row was moved by the new key. Entries of earlier releases read as before.
- For a row that its checker does not know about, the gateway asks a replica for those marks. A statement keeps the answers, and after eight single rows asks for whole ranges.
- A commit tells of up to 16 MiB of moves, if its entry has room. One that leaves any untold tells of a move of its table's *marker*, so storage keeps that fact too.
- If no replica's log covers the time, or a row has gone from a table whose marker has moved, the statement fails with 40001. It is not run again silently, since that would take the new rows.
- A loop follows a moved row, and locks it at its new key. A `FETCH` at an old snapshot asks whether its checker remembers that far back.

The markers that every move used to touch are gone, and so is all the code that took unknown rows in.

## Tests

In `tests/bugs/locks` and `tests/stories`: `waits/rechecked_rows::a_waiting_statement_takes_no_new_row_after_very_many_keys_have_moved` and `a_waiting_statement_follows_its_rows_through_a_change_of_checkers.py`.
`crates/sql/session/tests/moved_keys.rs` restarts the checkers, and also lets storage forget. In the simulator, a client at this level follows a row and the oracle judges the answer, with two mutants in `mutants/departures.txt`.

## Runs

Seeded scenes were compared with PostgreSQL 15: 17 statements, loops and cursors, beside a rival that moved, deleted and inserted rows. All 850 plain ones agreed.
In further scenes the rival also moved 1,600 keys of 4 KB, so that the checker forgot. These runs failed:

- The first run of those ended when a rival's commit got 40001. In the second, 11 of 102 rivals lost their locks in that way, and seed 99 differed for a reason that was not printed. The machine's load was 75 to 95 on 32 cores.
  Seed 99 agreed when it was run alone. Rivals that move 200,000 keys or more lose their locks under such load on e0bd83f0 too.
- In a third run, seeds 85 to 152, 7 rivals lost their locks and all 61 other scenes agreed, seed 99 too. That rival alone, with the binaries in turn, lost its locks in 2 of 44 commits on e0bd83f0 and in 0 of 32 with this fix.
- `waits/rechecked_rows::every_part_of_a_waiting_statement_keeps_to_its_rows` failed once, in its last case. Under the same load it then failed 3 of 45 runs on e0bd83f0, and 2 of 45 with this fix. The cause was not established.
- The first version of `moved_keys.rs` found the stale `FETCH`. It also expected the commit to succeed, which was wrong: the transaction's lock on its table had gone with the checkers.

## Cost

Two bytes of change log for each deleted key. A statement that neither moves a key nor waits sends nothing more, except that a `FETCH` asks one more question if its snapshot is over half a second old.
One that has to ask storage makes a replica walk its change log for the time of the wait.
Beside 200,000 moved rows, a waiting `UPDATE` of them all ended 3.2 to 6.0 s after its rival, where starting afresh took 3.2 s and changed one row too many. Those are single runs on a busy machine.
A mover sends more notes: in 35 s, 16 transactions each moved 1,600 keys of 4 KB, twice over, where 19 and 25 had. To move 280,000 integer keys took 9.7 s and 706 MiB, against 10.6 s and 687 MiB.

## A second reading

94 further scenes were compared with PostgreSQL 15. Their rivals swapped keys, moved them back, or moved them by a cascade, an upsert or `MERGE`, with savepoints and handlers, some beside `scale` or 3,000 other moves.
90 agreed. In the other four (seed 2) the rival's own commit got 40001, and the waiter rightly saw the old rows. The machine's load was over 100 then, and the reason was not printed.
An earlier run (seed 1) ended when its setup timed out waiting for a journal. Before that, three rivals at `SERIALIZABLE` had got 40001 across a `scale`, so the later runs had none at that level.

The stale `FETCH` had kin. A query that took seconds to reach its row, while a rival changed it and the checkers were killed or scaled, returned the old row from `FOR UPDATE`, `FOR SHARE`, `NOWAIT` and `SKIP LOCKED`.
In a block only its commit failed. Now every locking query asks, if its snapshot is over half a second old. That costs a long loop one more question for each row. In single runs, a loop over 8,000 rows took 2.7 s against 2.2 s, and one query of 400,000 about 8.0 s against 7.5 s.

The test is in `moved_keys.rs`. Its first two runs hung and failed by its own fault: a loop fetches ten rows at first, so the rival met their locks.

## Slow writes

In the same scene, the `RETURNING` of an `UPDATE`, a `DELETE` or an upsert showed a value made from the old row, and a cascade failed a `CHECK` that the new row passes. Nothing was lost, since the commit failed with 40001.

| option | verdict |
|---|---|
| Every row lock asks, and the statement runs again if the checker has forgotten | Built, and it made the reproduction hold. By reading, a `COPY` with foreign keys cannot be run again, and a write that locks in batches would start again for each batch. Neither was measured |
| A grant says how far back its checker remembers | Not built. It changes a message, and would spare the question but not the comparison |
| **Only a write that uses its rows' contents asks, and storage compares them if the checker has forgotten** | Kept. A write runs again only if a row differs, as it would have had the checker remembered |

The locks that `COPY` and a plain `INSERT` take on new keys and on parents do not ask. Nothing is sent while the snapshot is under half a second old. After that a write asks about each batch that it locks, which is each row if it changes them one by one.
Equal values vouch only for what the statement shows. The commit is judged as before.

These are single runs of lightly optimized builds, side by side on three cores of a busy machine. A statement that meets a kill sleeps for 5 s, and one that meets `scale` for 7 s.

| statement, in a block | checkers | before | after |
|---|---|---|---|
| `UPDATE` of 100,000 rows, after 0.6 s of sleep | left alone | 1.4 s | 1.3 s |
| `UPDATE` of 3,000 rows through a routine | left alone | 1.5 s | 1.3 s |
| `COPY` of 50,000 rows with a foreign key | killed, or scaled | ends, and its commit gets 40001 | the same |
| `UPDATE` of 100,000 rows | killed | 5.9 s, and its commit gets 40001 | 7.0 s, the same |
| Those 3,000 rows, and an upsert of 50,000 | killed | 6.1 and 6.3 s, and the commits get 40001 | 5.9 and 5.8 s, the same |
| Those three writes | scaled | they commit | they commit |
| `UPDATE` of 100,000 rows, one of which a rival has changed | killed | **stale**, and its commit gets 40001 | right, and its commit gets 40001 |
| The same | scaled | **stale**, and its commit gets 40001 | right, and it commits |

The tests are `a_slow_update_returns_no_stale_row_after_a_change_of_checkers.py` and three in `moved_keys.rs`. Two of those fail without the rule, and the third shows that a write whose rows are unchanged runs once.
There is no mutant: the simulator's clients at this level lock through `Transaction`, and do not pass the executor.

These runs failed:

- A first test of the cascade read its row in a later statement, which got 40001. It was replaced by the one with a `CHECK`.
- Six clusters and the SQL tests were run together on three cores, at a load of up to 260. The last scene of the table met its timeout of 40 s with both binaries. With fewer beside it, it took 9.0 s before and 10.3 s after.
- In that crowd four reproductions got 40001, each in a statement that does not reach the new code: `a_load_at_read_committed_outlasts_its_checkers.py` and `a_load_at_read_committed_outlasts_another_machine.py` in the count after their commit,
  and `a_write_that_fits_does_not_fail_for_its_locks.py` and `a_rewrite_of_very_many_rows_locks_its_table.py` in setting their scenes. With fewer beside them the first three held with both binaries, and the last with the new one.
- `a_lone_update_of_a_counter_outlasts_a_change_of_checkers.py` was cut off unfinished after six minutes.
- `a_cycle_through_a_waiting_lock_table_is_reordered.py` held although it is expected to fail. It did so in four further runs with each binary.
