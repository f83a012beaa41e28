# A waiting insert held none of its earlier rows' parents

## How it showed

Under PostgreSQL's READ COMMITTED, while an insert of several children waited for one parent, a rival could lock or delete the parents of its earlier rows. The insert then failed with 23503.

## Cause

It gave back all its other turns [before it waited](a-child-was-accepted-under-a-replaced-parent.md), so as to be in no deadlock that the order of its rows had made.

## Fix

It gives back only the turns of later rows. It waits for the held parent and the earlier ones as one request. If that is in a cycle, it gives way, as any statement of several rows does.

## Tests

`tests/stories/foreign_keys/beside_other_transactions.story::a_waiting_insert_holds_the_parents_of_its_earlier_rows`. `locks/deadlocks::a_waiting_child_is_in_no_deadlock_of_our_making` guards the other side.

## Attempts to break it

A second review ran inserts of several children beside clients that locked the parents one by one or all at once, or updated them. That was in rising and falling order, by the primary key and by another, with two keys to a row, and from a query.
Inserts in random order ran beside single locks. None of about 19,000 transactions failed. Beside both kinds of locker in falling order the longest took 6.3 s, against 2.4 s before. By the other key it took 0.2 s, against 3 s.

## Cost

A rival that holds the awaited parent and wants an earlier one now waits some tenths of a second, until the insert has given way. PostgreSQL would fail one of the two with 40P01.
For 30 s after such a cycle, that thread's statements give way in that table at once, and so hold no earlier parents while they wait.
