# A locking cursor missed a row whose key left its condition and came back

## How it shows

Under PostgreSQL's READ COMMITTED, a session declares a cursor for `SELECT … WHERE id IN (1, 2, 3, 7) ORDER BY id FOR SHARE`. Four transactions commit, which move one row from 3 by 5 and 10 to 1. `FETCH ALL` then leaves that row out, in about one run of twenty (17 of 317 on 0.5.0). It is a wrong answer.

It was found when `locks/a_waiting_statement_follows_each_row_through_any_changes_of_keys` failed once, at its cursor of seed 6. The finder was a developer, a model.

## Cause

The news of a lock moves the snapshot to the checker's position, which may be behind the last commit that was acknowledged. `lock_and_recheck` tests a row that has changed before it locks the row's new key. If it meets the version in between, whose key is 10, it leaves the row out and never learns of the last move.

## Fix

Before a fetch leaves out a row that it has not locked, it takes a fresh snapshot, once, and follows its rows there. Other statements begin with a fresh one. That costs such a fetch one round trip.
[A later fix](a-row-was-left-out-while-its-writer-brought-it-back.md) has replaced this, and its stories need no luck.

## Test

`tests/bugs/locks/a_locking_cursor_finds_a_row_whose_key_left_its_condition_and_came_back.py` held in all its 400 rounds. It does not force the race, so no test in `make test` is sure to catch this bug's return.
