# Locks were lost between two quick generations

## How it showed

By reading, and then in the simulator, with no fault. A transaction held 50 rows while their keys moved twice, and one link was 60 ms late.
`SKIP LOCKED` gave a rival 12 of the rows, or all 50, and the holder's `COMMIT` failed with 40001. So two holders never both committed.

`scale` to fewer checkers makes two such moves, which can fall together by chance. The first replication slots of two databases did the same harm, since each begins a generation.

## Cause

Nothing kept planned generations apart. A checker whose keys moved on before their locks had come passed on none of those.
And a router that learned of two generations at once told only of the second. A checker that has missed one must drop all of its locks.

## Fix

While every seated checker is well, the sequencer lets no seat move until the last hand-over has had its time: 400 ms, and any grace that was asked for.
A generation that moves no seat waits 100 ms. A proposal that comes sooner is refused, and its proposer repeats it. A failover waits for nothing.

## Tests

In `crates/sql/session/tests/lock_holders.rs`: `locks_outlast_two_moves_of_their_keys_in_quick_succession` and `locks_outlast_the_first_slots_of_two_databases_in_quick_succession`.
Among the router's stories: `a_planned_change_of_seats_waits_for_the_last_hand_over_and_a_fault_does_not`.

## Attempts to break it

A second review ran the simulator's `failover`, `cut-link` and `lost-switch` on fresh seeds, and found no failover delayed: any seated checker that is not well lifts the wait.

They found that the 400 ms ran from the last generation of any kind. So first slots that kept coming put off a change of seats for as long as they came. The time now runs from the last move of a seat:
`first_slots_that_keep_coming_do_not_put_off_a_change_of_seats`.

## Cost

A `scale` of checkers may take a second longer. At most ten databases a second get their first replication slot.
