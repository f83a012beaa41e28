# A reader of a busy counter starved

## Who found it

The tester of the commit path, a model.

## How it showed

Beside eight clients that lowered a stock, a lone statement that read the stock and made a delta got 40001 after 64 tries.

## Cause

Neither a read nor a delta has a place in any queue, so each try lost as the last had.

## Fix

The session remembers at which rows its tries lost. From the fourth try on, the transaction queues for them as hints, and only then takes its snapshot (`locks/turn.rs`). The hints lapse, and go in any cycle of waits.

## Tries and cost

To turn a retried delta into an ordinary update was considered. That would not help a statement that reads one row and writes another.

The two statements of the reproduction now commit 45 and 50 times in 6 s, on three crowded cores, and never fail. Others wait for the row during a turn: for twice the quickest try and 250 ms, and never over 2 s. A retry takes no tentative snapshot.

## Test

`tests/bugs/isolation/a_lone_delta_that_reads_a_busy_counter_needs_no_retry.py`, and `crates/sql/session/tests/turns.rs`.
