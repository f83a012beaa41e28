# Waiters kept their holder from going on

## How it showed

Two of 250 fresh seeds of the simulator's `loads` never finished. Every `CREATE TABLE` timed out waiting for a checker.

## Cause

A checker has room for only so many claimants. Those who waited for one transaction took all of it. That transaction needed an errand, to
reserve oids, and the errand's hint was turned away for as long as they waited.

## Fix

A hint that gets no answer from its checker in time is done without. It only ever spared a failure at commit.

## Tests

- `a_holder_gets_its_oids_and_numbers_although_its_waiters_fill_the_checker`, in crates/sql/session/tests/migrations.rs

## Attempts to break it

None yet.

## Cost

While a checker is gone, a change of schema may find that out only at its commit.
