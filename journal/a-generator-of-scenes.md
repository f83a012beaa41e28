# A generator of scenes

**The problem.** 0.4.0 listed one wrong answer and 0.5.0 none, and each time testers found dozens within an hour. Nearly all came from two features that meet. Stories guard only the cases that somebody has thought of.

**The decision.** [Scenes](../docs/testing.md#scenes): random transactions made of parts, on the simulator, judged by replaying them one at a time on a plain second cluster.

**The number.** The aim was that, on 0.5.0, it finds by itself two thirds of the causes in each half of 33 known wrong answers. **It missed that aim.**
It found 9 of 15 causes in the half that its author had read, and 1 of 14 in the half that its author had not. That one is a cause which the two halves share. It also found a wrong index that was on no list.

## The blind count

The generator was frozen at f7b4231a, which is 0.5.0 with the generator alone. Its author, a model, had read 17 reproductions. Of the other 16 it knew one name, which one of the 17 mentions, and a list of the areas under repair, such as "head starts" and "triggers off".
The parts and their odds were tuned for half an hour on the 17, so that half's figure flatters it. No scene of theirs is built in, but several parts are there only because of them: the report, the immutable function, the look at `pg_locks` and the unchecked insert.

| run | seeds | core-minutes | failures |
|---|---|---|---|
| Before the other half was read | About 2,600, from 100000 | 37 | 49 |
| The same binary afterwards | About 6,800, from 200000 | 46 | 136 |

Both were built at opt-level 1, and ran on a machine with a load of 60 to 100 on 24 cores. Together they had a third of the 240 core-minutes that the aim allows. The first includes the shrinking of endless waits, which is slow.
Failures were sorted by reading the shrunk stories, and not by trying each fix. Wrong indexes were sorted by the change of schema in their scenes, and five of them were shrunk.

### The half that was read

| cause | found | why not |
|---|---|---|
| A condition on `citext` as text is moved below a window | First run | |
| A handler catches the conversion of a returned constant | First run | |
| An inlined function ignores its `search_path` | First run | |
| An index on a safe cast ignores a change of its type | First run | |
| `ROLLBACK TO` hides a draw from `pg_locks` | First run | |
| A lock's holder at REPEATABLE READ misses a commit, in a database with PostgreSQL's READ COMMITTED | First run | |
| A draw moves the snapshot in the middle of a statement | Second run, once | |
| A statement that is stopped between tries is told 40001 | Second run, once | |
| A pipeline with `PREPARE` or `DEALLOCATE` gets 40001 at a hot row | Second run, once | |
| A statement that has waited uses an index that was built meanwhile (three reproductions) | No | It has the parts. We put the odds at one scene in 5,000, and never showed that it can happen |
| A member of a group forgets its earlier search | No | The judge accepts a skipped row whenever another search overlaps, and in a crowd one nearly always does |
| A cancelled member of a group keeps its locks | No | The same |
| A large `DELETE` tests unchanged rows again | No | It needs a condition that is random, which no replay can judge |
| `VALIDATE` misses an orphan that was loaded with keys off | No | It has the parts, and they met too seldom |
| An index is made while its search configuration changes | No | It has the parts. Another bug fails such scenes first, and the two were not told apart |

### The half that was not read

| cause | found | why not |
|---|---|---|
| A draw moves the snapshot in the middle of a statement (two reproductions) | Only as above | Its `WITH` always wrote first and drew afterwards, so it never made these two forms |
| A large `DELETE` takes a row that it kept in part for another (two reproductions) | No | No statement set a column to NULL, and no role had a limit on memory |
| A member of a group sees a state that never was | No | The judge would object, but no reader looked at the right moment |
| A delta does not count a row that `SKIP LOCKED` skipped | No | The judge excused the skip |
| A delta does not count a row that refused a booking | No | No exclusion constraint |
| A foreseen lock makes others skip a row | No | No routine had a branch |
| Ids that a pipeline draws ahead are not in `pg_locks` | No | The rule counts only draws whose statement has been answered |
| A validated check misses a writer that has its old function | No | No check called a function |
| An index misses the replacement of what its PL/pgSQL function calls | No | It has the parts, and the two changes must overlap |
| An index on a function that prints an interval | No | No interval, and no setting of a style |
| An inlined function uses a schema that its caller may not | No | No second schema |
| A cascade ignores `DISABLE TRIGGER ALL` | No | No such part, and the reference would make the same mistake |
| A key that is added after `DISABLE TRIGGER ALL` is off | No | The same |
| A table that is made while READ COMMITTED is turned on | No | The setting never changes during a scene |

So nine of the thirteen misses lacked a part. The lesson is that a list of parts which is drawn from known bugs fits those bugs. The judge was seldom what was missing.

### False alarms

There was one among the 185 failures. At PostgreSQL's READ COMMITTED, a cursor kept a row in its old place in `ORDER BY id` after a rival had changed that id, as PostgreSQL does. The judge now gives no verdict if a key has moved during a wait.
Before the freeze there was one other kind: a query string that ends in `COMMIT AND CHAIN` was taken to be sent whole, and so to be owed a retry.

### What was on no list

- An index on a function whose body is `RETURN to_tsvector('words', …)` was not rebuilt when that configuration changed, even in one session. [Its page](bugs/an-index-missed-a-configuration-in-a-standard-body.md) has the rest.
- Nine scenes ended in an endless wait. At PostgreSQL's READ COMMITTED, an index was being built or dropped `CONCURRENTLY` while a writer wanted the whole table, in order to copy it or to index it.
  From reading the code, this is the known deadlock that `a_deadlock_between_an_index_build_and_a_writer_is_found` shows, but with no advisory lock. That has not been confirmed by a fix.

## Added after the count

These parts came from reading the second half, so what they find of it proves nothing: a draw before a write in `WITH` and in a condition, nulls, exclusion constraints, a routine's branch, a check whose function becomes stricter,
and a writer and a reader beside a crowd. The judge no longer excuses a skipped row whose holder had taken turns with the searcher at another row.
That rule gave one false alarm, since a holder that is sent whole may have had the row in a try that failed. It now applies only to interactive holders.

Still missing are `DISABLE TRIGGER`, settings of style, schemas and their privileges, a change of the meaning of READ COMMITTED, a replication slot, and a rule that a role's answers do not depend on rows that it cannot see.
No older generator was removed: `fuzz-outcomes`, `schema-stress` and the integrity fuzzer use real processes, and `twins` has many more types.

## On the fixed code

About 2,850 scenes ran on the code with the first fixes of 0.5.1, with all these parts. Two failed, both by the open bug of a lock's holder at REPEATABLE READ, and one was the false alarm above. Seed 79 of the short run then ended in that endless wait.
It passed once an online change no longer waited for writers while holding a grant (fae6b9d3), and so did 731 fresh scenes. A change of timing alone can make a seed pass, so that does not prove the fix, and the wait has no story yet.
All this is far short of the hour that is wanted.

## The judge

| option | why, or why not |
|---|---|
| The same steps on PostgreSQL | The two differ by design in who waits and who fails, and a seed would not repeat |
| A model of each statement in Rust | Each new part would need its model, and the judge would know every feature |
| Only a serial order | Snapshot isolation allows write skew, so most scenes would be false alarms |
| **Replay on a plain cluster, at each state that the level allows** | Chosen. A part declares only which rows it may lock, and which it is sure to have locked |

A delta needs no rule of its own. Concurrent deltas commit only if all else that they read is unchanged, so the state just before the commit explains them.
For a recheck under PostgreSQL's READ COMMITTED, the judge tries every mixture of the versions that rows had during the wait, up to 64, and requires that the written rows are the newest.

The reference is our own engine, so it shares our mistakes on the plain path. PostgreSQL as the reference would catch those, and the runner could drive it. That has not been built.

Its own tests give it histories that were tampered with, and run a seed twice.

## Speed, and wrong guesses

We guessed 0.1 s of processor time for a scene. It was 0.35 s for a scene of about eight transactions, and the profile was flat.

| change | effect |
|---|---|
| The reference reads its tables through an index on a constant column, and not from 256 buckets | The judge went from a third of the samples to a tenth |
| Scenes of about twenty transactions in place of eight | Two clusters and a schema are made once for more work. With the change above, a scene costs about the same as before |
| Styles of scene: crowds, regulars, workers and migrations | Commits in groups went from 8 to 34 in 100 scenes, and head starts from 1 to 6 |
| A holder lingers before its commit | Not measured. Once a scene had fallen behind its timetable, nobody had held a lock for any time |

The shortcuts are counted from the gateway's own metrics, which are read each time a session has run. A trace would say more, but it changes the path.
No metric counts deltas, draws or bulk routes, so those count where a transaction asks for them. A reread never happened, since no checker fails. Head starts are rare, and have met few of the others.
