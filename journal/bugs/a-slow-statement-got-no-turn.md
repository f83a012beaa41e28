# A slow statement got no turn

## Who found it

The fixer of transactions, a model, had left it as [a limit of turns](a-reader-of-a-busy-table-starved.md).

## How it showed

Beside small writers, a lone statement of over 2 s was tried 64 times, and then got 40001.

## Cause

A turn lasted 2 s at most, so a slower transaction got none. A turn was also measured by the quickest try, which may have failed halfway.

## Fix

A turn lasts twice what a try needs, less its waits for locks, and up to 30 s. A try that outlasts its turn sets that time anew. A long turn ends when the transaction waits for its client. After three losses a transaction makes no deltas.

## Tries and cost

Longer turns alone left `UPDATE t SET n = n + 1` over 30,000 rows starving for 50 s beside three ordinary writers. A writer that the turn held back had locked one of those rows, and that cycle ended each turn. Hence no deltas.

Others wait for as long as the last try takes: in the reproduction 2.2 s, once, after three lost tries for rows and eight for a table.

**Still open:** a statement of over 30 s gets no turn at what it only reads. No bound at all was the first design, and was dropped: a report of five minutes would have stopped every checkout for five minutes.
It was built again later. The reproduction then held, but the update of one row waited for 30.6 s, so it was undone.
PostgreSQL holds nobody up, since it orders such a reader before the writers. That needs to know what committed transactions have read, which checkers forget at each commit.

## Test

In `tests/bugs/isolation`, `a_slow_lone_statement_gets_its_turn_beside_small_writers.py`. `a_lone_reader_of_over_half_a_minute_gets_its_turn.py` is expected to fail. `a_slow_statement_gets_its_turn` is in `crates/sql/session/tests/turns.rs`.
