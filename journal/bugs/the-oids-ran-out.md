# One role used up the oids for ever

## How it showed

A role with no grant truncated a temporary table with many indexes, naming it thousands of times. After 98 s nobody could create or truncate anything, not even after a restart. Honest temporary tables would have got there too, in weeks.

## Cause

There are 2^29 oids, and none was ever used twice.

## Fix

The counter now runs in laps. At its end it begins again, and passes over every oid that the catalog, a lease or the list of retired storage still mentions. It looks for anything that could be an oid in those rows, so that no field can be forgotten.

The commit that begins a lap fails every change of schema that is under way, and blocks reserved in an earlier lap are not used. So nothing can store an oid that was found free. Three holders outlast their objects, and each is guarded:

- Sessions and slots may still name a dropped role or database, so [no other gets its oid while they do](dropped-roles-and-rights-left-rows.md).
- A lease knows when it began, and so tells itself from a later one on the same oid.
- Whoever empties retired storage first makes sure that it is still listed.

`TRUNCATE` also takes a table once, however often it is named.

## Tests

`crates/sql/session/tests/oids.rs`, and `tests/bugs/limits/one_role_cannot_use_up_the_clusters_oids.py`.

## Attempts to break it

A second engineer, who did not write the fix, read everything that is keyed by an oid or a storage id: caches, samples, storage's gaps, streams, backups, sequences and leases.
One more holder outlasts its object. A session whose temporary schema had been removed during a fault took over another session's that got the same oid. It now
compares the name too: `a_session_that_has_lost_its_temporary_schema_does_not_get_the_next_one_with_its_oid`. As in PostgreSQL, `currval` goes by the oid alone.

## Cost

Changes of schema that are open when a lap begins fail with 40001, as do loads that have yet to stage a row. From the second lap on, each block of 256 oids takes a scan of the catalog.
