# A dump kept its transaction_timeout

Found by the tester who worked as a user, a model.

## How it showed

`pg_dump` lost its connection if its database or role had a `transaction_timeout` that was shorter than the dump.

## Cause

It lifts that limit only on a server of version 17 or later, and Ledgerline calls itself 15.

## Fix

In a session whose `application_name` is that of `pg_dump`, `pg_dumpall` or `pg_restore`, their `SET idle_in_transaction_session_timeout = 0` lifts this limit too. Any session may lift it anyway.
A dump that is given another name still needs `PGOPTIONS='-c transaction_timeout=0'`. To report version 17 would make every client ask for that version's catalog.

## Test

`tests/bugs/transactions/a_dump_outlasts_its_databases_transaction_timeout.py`.
