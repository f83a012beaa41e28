# Waiters kept their holder from going on

## How it showed

Two of 250 fresh seeds of the simulator's `loads` never finished. Every `CREATE TABLE` timed out waiting for a checker.

## Cause

A checker has room for only so many claimants. Those who waited for one transaction took all of it. That transaction needed an errand, to
reserve oids, and the errand's hint was turned away for as long as they waited.

## Fix

An errand whose hint finds no room in time goes on without it, since it only spares a failure at commit. A client's own hint still fails,
or a crowd that makes the same tables would no longer take turns.

## Tests

- `a_holder_gets_its_oids_and_numbers_although_its_waiters_fill_the_checker`, in crates/sql/session/tests/migrations.rs

## Attempts to break it

A second review only read it, with every errand that takes a hint. Those for oids and for a role's share lose nothing but their turn. A login's hint on its database is also skipped if the checker
stays full for seconds, and so may then pass a `DROP DATABASE`. That [has been mended](a-login-passed-a-drop-of-its-database.md).

## Cost

While a checker is gone, an errand may find that out only at its commit.
