# A reader of a busy table starved

## Who found it

The tester of the commit path, a model.

## How it showed

A lone `DELETE` of a parent got 40001 while others inserted children of another, if the foreign key had no index. So did a serializable report.

## Cause

Each try lost at another new row, so [to queue for rows](a-reader-of-a-busy-counter-starved.md) cannot help.

## Fix

Every writer's commit reads one of its table's guards. After eight losses, a turn also takes hints on all 256. A checker grants those once the pending commits have ended, and has later ones queue.

## Tries and cost

To narrow the search for children by its filter was considered, and would not help a `count(*)`.

At first a turn learned of a row only when it met a cycle there. A report that also updated the checkouts' hot row still starved in the new test. Now any row that changes while a retry waits for it is taken first in the next turn.

The table's commits wait during the turn. A statement of over 2 s gets no turn, and can still fail. No message changes: a checker of 0.4.0 merely holds nobody back.

## Test

`tests/bugs/isolation/a_lone_statement_whose_reads_are_checked_needs_no_retry.py`, and `crates/sql/session/tests/turns.rs`.
