# A draw from a sequence made a statement's old rows pass for new

Found by testers of 0.5.0, models, in three forms. 0.4.1, whose draws lock nothing, does not have it.

## How it showed

A transaction added to a counter, and then ran a statement that read a row, drew an id, and only then locked that row or added to it. If a rival had changed the counter and the row meanwhile:

- An `UPDATE` or a `MERGE` wrote the row's old cells back, and a `DELETE` left an index entry behind (S1).
- A delta passed its `CHECK`, and the last ticket was sold twice (S1).
- A loop over `SKIP LOCKED` got a job that another worker had finished (S2).

## Cause

The draw locks the counter and refreshes the snapshot, without running the statement again. A refresh vouches only for the columns that were used, and lets a search's candidates change.
But the statement held whole rows. Its locks and deltas were then judged from the new snapshot.

These are all the moves of a snapshot, outside PostgreSQL's READ COMMITTED:

| move | does a statement hold rows? |
|---|---|
| After a lock's news, a stale `SKIP LOCKED`, an advisory lock, a newer schema, sharers | No. It has been undone |
| A tentative snapshot becomes fresh | Yes, but grants vouch for the whole rows |
| At the commit, or in a spill between statements | No |
| Before a draw | Yes |
| In `pg_current_wal_lsn()` | Only if the transaction has used no table so far |
| Between two fetches of a locking cursor | Yes. It keeps its own snapshot, and asks about each row that it locks |

## Options

| option | outcome |
|---|---|
| Run the statement again at every such move | Not built. A loop that credits wallets and logs each would start again for every wallet that has changed |
| Have the refresh pass no change of a row that the statement has read | Not built, for the same reason: that loop's query has read all the wallets |
| An epoch in each row of the executor | Not built. Every operator would have to hand it on |
| **One epoch for each running statement, in the transaction** | Kept |

## Fix

`state/fetched.rs` notes the snapshot of a statement's first fetch, and each move. If the first is before the second, a lock asks the checkers about the epochs between, and has the statement run again if one of its rows changed.
A delta cannot wait, so it always has the statement run again. A routine's statement starts with a date of its own. Code that forgets to ask for that gets needless reruns, and no wrong answer.

## Cost

A fetch sets one field. A statement that fetches, then waits for a contested counter, and then locks pays one more round trip for each lock. If it runs again, its first id is left unused.

## Tests

`tests/stories/isolation/moved_snapshots.story`, and three mutants.
