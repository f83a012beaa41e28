# Some prepared writes did not wait for a new type

The tester of the SQL fixes, a model, found it (S1). 0.5.0 has it too.

## How it showed

Under PostgreSQL's READ COMMITTED, a statement was prepared while a change from `date` to `timestamp` was open. It kept `date` for its parameter, and later stored a time cut short, or deleted or locked the wrong row.
A Parse of a plain write had just been made to wait. Four spellings did not: SQL's `PREPARE`, a Parse at `SERIALIZABLE`, a `DELETE` that only reads the changed table, and `SELECT … FOR UPDATE`.

## Cause

The wait went by the session's level, by the protocol's message, and by the tables that are written.

## Fix

In a database that locks tables, any statement that writes or locks rows, and has a parameter without a type, waits for a change of any table that it names.
For a table that it does not write, it waits only for `ACCESS EXCLUSIVE`, through a key of its own. So `LOCK TABLE … IN SHARE MODE` holds up no such Parse.
We first used the row lockers' key. A large `UPDATE` that copies its table takes that too, and `a_write_behind_a_rewrite_keeps_to_its_rows` showed that a locking query then took rows which PostgreSQL leaves out.

## What is left

A plain query never waits, and neither does anything in a database with the default READ COMMITTED. Such a statement counts as prepared before the change, and then keeps its types as it would in PostgreSQL.
No tester has seen this fix, and it has no mutant.

## Tests

`tests/bugs/schema/every_write_that_is_prepared_during_a_change_of_type_gets_the_new_type.py`.

## Cost

Those spellings take one more round trip when they are prepared.
