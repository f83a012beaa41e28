# A login slipped past DROP DATABASE

## How it showed

A session that logged in while a plain `DROP DATABASE` was committing was let in, and then lost its database as if by force.

## Cause

The statement counted the sessions before its commit, and nothing kept a login out between the two.

## Fix

The statement locks the database's *door* before it counts, and keeps the lock until it ends. A login waits for that lock, looks whether the database is still there, and
is listed before it lets go. Its thread then remembers that the database is open, until the next such count.

## Tests

- tests/bugs/schema/drop_database_lets_nobody_in_meanwhile.py

## Attempts to break it

A second review raced 40 logins with as many drops, at two gateways, half of them to a database that had been used before. No session lost its database.

## Cost

A thread's first login to a database other than the first waits for a checker. Gateways ask each other one new question, `Close`.
