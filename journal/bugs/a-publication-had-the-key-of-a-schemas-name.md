# A publication had the key of a schema's name

## How it showed

On 4f9b8974, a role with `CREATE` on the database left `CREATE PUBLICATION private` uncommitted. Nobody could then make a table in the schema `private`, to which she had no right.
A publication named `pg_extension pgcrypto` failed the commit of a migration that used that extension, with 40001.

## Cause

Changes of schema lock and touch a key for each name. Those of a database's publications, schemas and extensions were all made of its oid and the name.

## Fix

The key of a publication's name has a prefix that no schema's name can have (`key_of_name`). These keys are never stored.

## Tests

`tests/bugs/limits/the_name_of_a_publication_holds_up_no_migration.py`

## Attempts to break it

We checked that two publications still cannot take one name.

A second review raced creations, renames, drops and new members of publications with each other and with drops of their schemas and owners, in both orders. No name was taken twice and no member dangled.
No schema can be given the prefix. A backup of 4f9b8974 with publications named `p` and `pg_publication p` beside a schema `p` restored, and `p` could be renamed and dropped.

## Cost

None.
