# A transaction committed though it had lost a lock

## How it showed

After a gateway stalled or a checker failed, two transactions held one row and both committed. One had written, or had taken its lock a second time.

## Cause

A writer relied on its rival's write to fail it, and a rival that only locks writes nothing. Those who did ask asked only whether they were in the queue at that moment. A checker that was full also said yes to a claim without recording it.

## Fix

Every turn and every grant names a tenure, which ends when the checker takes a place away. An attempt needs a grant from the checker of each lock, under the tenure of its turn.
If they differ, the checker is asked whether each lock has lasted. A lease does not run out while its transaction has an intent, and a release that a later claim has
overtaken is ignored. A full checker tells a claim to come back. Whoever asks for an outcome then fails, since to go on without the turn would queue it behind the transaction that it asks about.

So that a busy gateway does not now fail its writers, a lease that has run out costs its locks only once somebody wants one.

## Tests

`whoever_has_lost_a_lock_to_a_rival_does_not_commit` and the two after it in `crates/sql/session/tests/lock_holders.rs`, five stories of the checker, and four reproductions in `tests/bugs/locks`. The simulator's oracle fails if two holders overlap and both commit, and has four new mutants for that.

## Attempts to break it

A second engineer, who did not write the fix, had 20 clients take rows, tables and advisory locks at two gateways through 21 changes of the number of checkers, one straight after another, and through 21 more while checkers were killed or paused.
Among 3,336 commits, no two holders overlapped.

## Cost

When a checker fails, every open transaction that has updated or deleted one of its rows now gets 40001. Under PostgreSQL's READ COMMITTED so does one that
holds a key or a table there, a load included. A commit also asks the checkers at which it has only locks, in the same round trip. One that has locked and
written nothing takes two round trips more. The messages between gateways and checkers have changed.
