# A misread check made a dump restore its table empty

Found by the tester of upgrades, a model. It was a regression: 0.4.0 restored its own dumps.

## How it showed

0.4.0 let the `real` 1.1 pass `CHECK (rate NOT IN (1.1, 2.2, usual))`. After the upgrade, a dump's `COPY` failed at that row, and the table stayed empty. So it went with `~*`, and with a domain's collation.

## Cause

Stored SQL keeps the rules of the release that stored it, and is printed as it was written. The restore read the same text by the mended rules.

## Fix

`upgrade` binds each check by both sets of rules. One that differs is replaced by what a dump would make of it, as `NOT VALID`, and then validated beside the writers. If old rows break it, the command says so, and a dump adds it after the rows.

## Tests

`tests/bugs/backup/an_upgrade_renews_the_checks_that_0_4_0_misread.py`. Its first run failed with 40001: a command's own session could not run a `DO`, since its client refused every rewind.
Its second counted a row in the source that it had added after the dump.

## What is left

- Routines and policies have [their own page](a-dump-forgets-the-rules-of-old-sql.md).
- A dump of an old table that is partitioned by a `tsquery` is refused with 0A000. It is [still open](a-table-keyed-by-a-text-query-does-not-restore.md).

## Cost

None for a commit or a read. `upgrade` reads each table that has such a check once.
