# `SKIP LOCKED` passed a free row during a scale

Found by the recorder, in [the release's last checks](../the-release-of-0.4.1.md).

## How it showed

A transaction inserted a job, locked it and committed. A worker at another gateway then skipped it, while the checkers were being changed. That was one of 8,496 judgements.

## Cause

A checker frees a commit's locks when its stream brings an attempt that it has granted. But it may hear of a new topology first, and then hands those locks over. The next checker never granted the attempt.
So it kept the lock until the gateway heard of the transfer and sent a release, by when the client had been answered.

The same gap had other forms, which we found by reading:

- `NOWAIT` got 55P03 in place of the row.
- A rollback's release reached the old checker after the locks had left.
- After `ROLLBACK TO` or a failed statement, such a release was never repeated. The row stayed locked until its transaction ended.
- A checker that kept a lock could lose the only keys at which the commit showed.

## Fix

A checker [doubts](../../crates/commit/checker/src/lock_table/doubts.rs) a lock that it has adopted, and one whose transaction is committing when keys go. It puts off any refusal that would rest on such a lock.
The gateway answers the news of a transfer with a release, or else repeats what the transaction has given back and vouches for the rest. A commit whose locks have moved releases them itself, and is acknowledged once that has been read.

No form has changed. To vouch is to ask `Holds` about no keys, which a checker of 0.4.0 answers harmlessly. A gateway of 0.4.0 does not vouch, so a renewal that comes 100 ms after the transfer ends the doubt too.

| other options | why not |
|---|---|
| Hand the locks over only once the stream has reached the new generation | Every commit on those keys would wait for that, and a rollback's release would still be missed |
| Let any renewal end the doubt | One may be on its way as the transaction ends |
| Have the old checker pass releases on | The transaction may have locked the row again at the new one, and would lose it unnoticed |

The tester of this fix, a model, once saw `NOWAIT` refused for 93 ms after the holder's commit had been acknowledged, during a scale with roles that stalled for 10 to 60 ms. It did not recur in 141 further scales, and was not traced.

## Cost

Just after keys have moved, `SKIP LOCKED` and `NOWAIT` wait a round trip at a row that is held: up to 200 ms beside a gateway of 0.4.0, and 400 ms beside one that is silent.
A commit whose locks have moved takes a round trip more. A gateway remembers the keys that its open transactions have given back, [within a bound](keys-that-were-given-back-filled-the-gateway.md).

## Tests

`a_lock_that_ends_as_it_is_handed_over_keeps_nobody_from_its_row` and the one after it in `crates/sql/session/tests/lock_holders.rs` force the races, as do two of the checker's stories. There are six mutants.
`locks/skip_locked_finds_an_acknowledged_row_while_checkers_change.py` depends on luck.
