# Dropped roles and rights left rows

## How it showed

A row stayed in storage for ever for each dropped role or database, each dropped object that had grants or an ordinary owner, and each sequence that was used and then rolled back.

## Cause

- A session may outlast its role or database, so a row kept that oid from being given out again when the counter of oids begins another lap.
- A statement needs its rights in the newest catalog too. So those to a dropped table stayed, for the transactions that still saw it.
- A sequence's position is written outside the transaction that is rolled back.

## Fix

- After the first lap, roles and databases take their oids from a range of their own, each only once. So no row is needed.
  Databases get no more than half of it. Then they take ordinary oids again, which every gateway must have said that no session names.
- The drop lists the rights as retired. They are deleted once every gateway has said that it has no older snapshot. While one is silent, they stay.
  `DROP ROLE` no longer rewrites such rows, so it does not conflict with that.
- When a transaction ends, its engine deletes the positions of the sequences that it made and did not commit. It looks at the newest catalog first, and leaves them if the commit is in doubt.

A position therefore still stays if its gateway dies during the transaction. So does the row that records the rollback of an `ALTER SEQUENCE`, and whatever earlier versions have left.

## Tests

- `tests/bugs/schema/what_is_undone_or_forgotten_leaves_no_rows_behind.py`
- `the_rights_to_a_dropped_table_stay_for_as_long_as_an_older_snapshot` and the two tests after it, in `crates/sql/session/tests/loads.rs`
- `roles_and_databases_of_later_laps_have_oids_of_their_own`, in `crates/sql/session/tests/oids.rs`

## Attempts to break it

A second review found that a session whose database had been dropped by force came back to life once a table or a schema of a later lap got that oid.
The catalog now wants a database there: `a_dropped_database_does_not_come_back_with_an_object_that_has_its_oid`.

These held:

- 1,200 transactions made sequences, and altered or dropped them within savepoints, while gateways and checkers were killed and journals paused. No number came twice.
- An imported snapshot kept its right to a dropped table after the exporter had ended. A dropped role's session got nothing, not even from a new role of that name.
- Backups with retired rights and traces restored, and so did one of eaac8eb4 with its tombstones. A slot read on past the deletions.

Another review found that a role that may create databases could use that range up for good, as it could all oids with tombstones before.
`databases_can_be_made_for_ever_and_none_gets_the_sessions_of_another` shows the mend. These held:

- A dropped superuser's session got nothing from a schema with its oid: `a_dropped_role_does_not_come_back_with_an_object_that_has_its_oid`.
- A gateway was frozen for 20 s after a table was dropped. Of its two older snapshots, the one with a grant still read the table, and the other was refused.
- Sixteen transactions made or altered a sequence and committed while the journals, sequencers or routers were frozen. Eight got 40003 and four lost their client. Each that had committed counted on.

A further reader had a new database take the ordinary oid of a dropped one. It got none of that one's tables, publications, grants, settings or advisory locks: `a_database_inherits_nothing_with_the_oid_of_another`.

## Cost

Gateways have a new question, `OldestSnapshot`, and the list of retired storage has a third kind of row. Deleting rights or positions takes a commit in the background.
After its first 536 million oids, each new role or database takes one more commit, and superusers can create at least 134 million more roles.
Once databases have had their half, `CREATE DATABASE` gets 40001 while a gateway is silent.
