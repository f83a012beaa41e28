# Testing the locks of parents and deltas

**The problem.** [Marks under locks](marks-under-locks.md) and [the order of deltas](the-order-of-deltas.md) had been tested by their authors, mostly two sessions at a time. A language model that wrote neither used them as an application would.
**The result.** No wrong answer was found at the default level. But the new locks made cycles of waits that stalled a row for seconds, and a `COPY` passed `FOR UPDATE` at PostgreSQL's READ COMMITTED.

## What was tried, and held

About 70 forced interleavings ran side by side on PostgreSQL 15, on 0.4.1 and on the new code, as an ordinary role on two gateways. Then eight clients ran mixes for 2 to 12 s, sent singly, prepared, as one query, as a pipeline and as a `DO` block.

| invariant | the mix | broken on 0.4.1, in 3 s | now |
|---|---|---|---|
| A quota of two holds | `FOR UPDATE`, a view, an idle upsert, `MERGE`, a delta, a partitioned parent | 8 times | never |
| A reader by `id > last` misses nothing | Routines, `WITH`, deferred triggers, `COPY`, upserts, an identity column | 431 times | never |
| `FOR UPDATE` counts each line that came before it | `INSERT`, `COPY`, `FOR SHARE`, deferred keys, counters | 139 times | never |

These also held at `SERIALIZABLE`, and while a checker was killed every 2.5 s, as did a queue of jobs with `SKIP LOCKED`.
I expected a draw's refresh in the middle of a statement to let `SKIP LOCKED` take a job twice. It does not in any of nine forms, since the candidates are locked before the first draw.

Of about twenty statements with `ledgerline.trace` on, none told of a hidden row. None of eleven ways to turn `log_statement` off worked, and no statement was missing from the log.

## What did not hold

Two clients lock one of two parents `FOR UPDATE`, and six add children. The numbers are commits in 2 s, and the slowest transaction. Each is one run of an unoptimized build on a busy machine, so only large differences count.

| the six | before | after | the change |
|---|---|---|---|
| Add a child and read its parent, in a `DO` block | 29, 2.7 s | 670, 0.08 s | Once a child has failed for not waiting, that table's children wait at their statements for 10 s |
| The same, statement by statement | 531 got 40001 | 2 did | The same |
| Read the parent and add a child, as one query | 33, 2.9 s | 496, 0.12 s | A retry's turn takes the parent lock before the row |
| Add a child and update its parent | 121, 1.0 s | 563, 0.07 s | A commit needs no parent lock for a row that it has locked since |
| Also change the parent's unique key | 43, 4.5 s, with 40P01 | 347, 0.5 s | The update gives its row back while it waits for the parent lock |
| Add to a wallet, and lock a row before or after a draw (all eight) | 73 got 40001 | 8 did | A cycle at a draw teaches the thread to take turns, as other cycles do |

The changes were measured together. The first was then merged with a like rule that the locks' author had added meanwhile, for transaction blocks. The rows of the parents have one cause: `FOR UPDATE` holds the parent lock while it waits for the row, and something else took the two in the other order. Each such cycle takes tenths of a second to break.
To have `FOR UPDATE` always give the parent lock back would mend all at once. It was not built, since it adds round trips to each contested lock.

- `ADD COLUMN … serial` after an update of the table's counter failed with 0A000. The lock before the first draw looked like a write.
- At PostgreSQL's READ COMMITTED, a `COPY` of children committed while `FOR UPDATE` held their parent: 50 wrong totals in 3 s, and 92 on 0.4.1. It now queues for its parents, up to 262,144 of them, also when it is staged.
  It takes hints, since a load is promised to outlast a checker. That left the gaps of the next section.

## A load that holds no lock on a parent

`crates/sql/session/tests/loaded_children.rs` has a holder count the children while a load is open, and then commits both. Both commits succeeded in four cases:
a staged `COPY` after a checker's restart, a `COPY` beyond the limit on parents (lowered to 10), a staged `COPY` with a deferred key, and a staged `INSERT … SELECT` into a table with rows.
We had expected only the first two. An unstaged `COPY` of 3,000 rows did not show the first, since it does not outlast the restart.

Only the last option was built.

| option | |
|---|---|
| Have `FOR UPDATE` take the parent lock here too | A third key for each row, and a staged load leaves no marks there |
| Validate the children's definition, as the default level does | Each staged load and each `CREATE INDEX` would fail holders, which this level promises not to do |
| Change the parents' definition when a hint is lost | Fails that table's writers too, and all other loads of its children |
| Leave a shared mark on a key that holders read | A checker lets readers pass shared marks |
| **A second guard for the parents' table, which only `FOR UPDATE` requires** | The commit proves its hints by their lease ids, as it does its locks. It touches the guard only if it cannot |

Two loads that touch one guard conflict, so the later one rereads at a new snapshot. That works only for an unstaged load that has done nothing but insert.
A staged load moves its snapshot just before its commit, so it fails only if the two commit at nearly the same moment.

It costs `FOR UPDATE` of a referenced table one more key in its check, at a checker that is asked anyway. A load keeps up to 262,144 more keys in memory. Neither was measured.

At first no test lost a hint alone. A restart of all checkers takes the load's table lock too, which has the commit ask about its hints anyway. So a mutant that left the hints out of the commit's lease ids survived.
`for_update_misses_no_child_of_a_copy_that_has_lost_only_hints` now stops a checker whose partition has no stripe of that lock, and the holder fails as it should. But the mutant survives that too, in three versions of the test, and so is not listed.
Something else must make the commit ask about its hints there. What that is was not traced.

## What is left

- A transaction that reads a parent and then adds a child gets 40001 if `FOR UPDATE` changed what it read: half of them in the mix above, and none on 0.4.1. That follows from the promise.
- A draw locks its deltas' rows in the order of their keys. Beside transactions that draw after each update, in another order, 16 of 90 got 40001.
- With changes of unique keys, children and `FOR UPDATE` all on two rows, one run in six still had a wait of 1.7 s.
- Workers that count their jobs in one row get 40001 if a short search would have found a new job: about 1 in 70 commits.
- At PostgreSQL's READ COMMITTED, the mix of all kinds of children stalls for seconds, as on 0.4.1. A change of a unique key deadlocked with a child there, since it learned of the change only once it held the row.
  It now computes the key's new value first, and then asks for the row and its key together, as a `DELETE` does. To take the key whenever a key column is assigned would make every ORM's `save` wait for children.
