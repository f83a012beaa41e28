# A late lock failed for what else its transaction had read

## How it showed

A transaction began before `scale` changed the checkers, and locked rows afterwards. It got 40001 at `COMMIT` if any other row that it had read had changed, though nobody had touched the locked ones.

## Cause

The new checker did not know who had held those rows. [Storage could vouch](rows-locked-after-a-change-of-checkers-could-not-commit.md) only if nothing at all had changed, since it keeps no trace of a lock.

## Fix

After the locks, a checker that is well hands over when each of the keys last changed (`crates/commit/checker/src/legacy.rs`). The newest 25,000 or so changes are told key by key, and older ones by table and bucket.
The next checker passes that on in its turn, and one that has to restart its history keeps the same of its own keys.

Such a summary can only show that a key was left alone. If it does not, the answer is "too old" as before, and storage is asked. So it serves writers too, for single keys but not for ranges.

## Tests

`tests/bugs/locks/a_late_lock_outlasts_a_change_of_checkers_whatever_else_was_read.py`, `a_late_lock_is_judged_by_what_earlier_checkers_have_handed_over` in
`crates/sql/session/tests/lock_holders.rs`, and `a_summary_hides_no_change_however_old` in `crates/commit/checker/src/history.rs`.

## Attempts to break it

A second review found no hole. A summary ends at its giver's position in the stream, and helps only if the receiver's own history goes on from there. So commits in flight, missed generations, and parts that are lost or repeated can only make it say less.

Sixty clients raised wallets and drew on counters with a lower bound, most of them from snapshots 1.5 to 7 s old. Meanwhile the checkers were scaled 14 times, one was killed, and loads of 60,000 rows overran the 25,000.
No update was lost, and the slow clients got 132 conflicts where they had got 295. 1,500 fresh storms, 300 on-sales and 300 runs of garbled messages passed.

Two new mutants show that the simulator comes this way. It catches a summary without its keys at seed 323, and one without its start at seed 1,263. It did not catch one without its tables in seven minutes, so that part rests on the unit test.

## Cost

There is a new message between checkers, with up to 1 MiB of keys for each move that it tells of, and a checker keeps up to 4 MiB of those. It follows the locks, so that a slow link does not make those late.
A commit that comes before it is judged as it used to be. So is one after a fault, when nothing is handed over. And a transaction that has sat through more than those 25,000 changes is still judged by storage, if one of the older was in its row's table and bucket.
That much is open: `tests/bugs/locks/a_late_lock_outlasts_a_change_of_checkers_in_a_very_busy_table.py`.

With a summary of up to 48 MiB that test held. But on a crowded machine the checker then stood still for 26 ms to sum up 36,000 keys, and for 45 ms to sum up 72,000.
At that rate a full history of 900,000 takes half a second, twice the silence after which a checker is replaced. So that was undone. A summary that is made over many turns was not built.
