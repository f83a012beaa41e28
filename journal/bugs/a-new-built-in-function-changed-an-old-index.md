# A new built-in function changed what an old index computes

Found by the tester of backups and upgrades, a model.

## How it showed

After the upgrade from format 7, an index whose function called the user's own `hashtext` missed rows, and let a duplicate in.

## Cause

A body in quotes is bound anew, and `pg_catalog` comes first. The old entries stayed.

## Fix

A B-tree that still has format 7's encoding is out of date if a built-in function takes a call in it that a user's would fit. No query uses it, and a unique one fails writes with 55000 until REINDEX.
This is decided when the table is bound, so it covers clusters that 0.4.0 has upgraded. It may also catch a built-in function that is not new. It misses hash and BRIN indexes, whose encoding does not tell their age.

## Tests

`tests/bugs/backup/an_old_index_is_right_although_a_new_built_in_hides_its_function.py`.
