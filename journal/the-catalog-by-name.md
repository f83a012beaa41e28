# The catalog is stored by field name

Up to format 7 the catalog's working types were encoded by position, so one more field meant another copy of the types around it. To avoid that, options had gone
into a third cell of the row, and an index's first writer into a reference to no text.

Objects, rights and the row log's table events are now MessagePack by field name, without their defaults. Formats 6 and 7 are frozen in `catalog/src/format`, and are
converted when read, 6 by way of 7. A new field takes its declaration and one entry in `v7/convert.rs`. Decoding a table of 20 columns takes 8 µs, of the 45 to 70 µs
that each table adds to a change of schema and the reload after it.

## What it costs

1,000 tables of 20 columns and 3 indexes. Each figure is the gateway's processor time for one `COMMENT` and the query after it: the median of 30, and the least in brackets.
The runs took turns on three cores of a machine with a load average of 200 to 400, so they are rough. The two builds differ in more than the catalog.

| build | rows | run 1 | run 2 | run 3 |
|---|---|---|---|---|
| e0bd83f0 | format 7 | 43 ms (20) | 47 (32) | 44 (25) |
| f5dc6790 | format 7, converted | 61 (36) | 50 (30) | 46 (34) |
| f5dc6790 | by name | 69 (34) | 56 (29) | 45 (32) |

That is about a quarter more. A row for a like table has 1,220 bytes, of which about 360 are values. Decoding it from a slice instead of a reader took 6.5 µs instead of 8.3.
That is 4% of the whole and was left out, since the reader also tells whether bytes are left over. The real cost is that every change reloads every object, as before.

## What a change costs beside many tables

An ordinary role created 1,000 tables of 15 columns, and then ran 60 times a `CREATE TABLE`, a `CREATE INDEX`, an `ADD COLUMN` and an `INSERT`.
The figures are the gateway's processor time, in one run each, on a machine with a load average over 100.

| | the 1,000 tables | the 240 statements |
|---|--:|--:|
| f78fcee7 | 24.7 s | 14.2 s |
| With the three changes below | 8.8 s | 4.5 s |

They were timed only together. The shares are those of a profile with 2,000 tables, taken before.

| change | share |
|---|--:|
| Two versions of an object that share their memory are equal without a look at their fields | about 35% |
| An object's weight is kept from when it was loaded. An ordinary role's every change had encoded all its objects twice | 12% |
| Background work loads the first database's catalog, which made the thread forget every other database's decoded objects. They now stay while a cached catalog has them | 12% |

The cost still grows with the catalog of the whole cluster, since a new version scans all its rows. PostgreSQL takes 0.9 ms for such a table, whatever their number.
Two ways to end that were weighed and not built. Each change could name its oids in the keys that announce it, but then every writer of the catalog
must do so, or a gateway keeps a stale definition. Or storage could return a digest for each run of rows, which needs no writer's help, but is a new kind of read.

## What cannot be read stops everything

A row that could not be decoded used to [hide its object](bugs/an-unreadable-catalog.md) and those that rest on it. But a reader cannot know what an unknown object guards,
so no rule for hiding is safe: a skipped row policy would leave its table open. Now the whole catalog is refused with XX001, which names the oid and the field.
Logins, statements, streams, exports and the restore of one table all go through that one function. A backup and a full restore copy the rows unread, and lose nothing.

One bad row therefore keeps everybody out again. So each row is decoded before it is written, and its statement fails if that does.

## What else depended on the old bytes

- **The wraparound of oids** takes every varint in the catalog's raw rows for an oid in use. MessagePack has no varints, so the storage of a living table would have been
  given out again. This was found by reading. `possible_oids` now tries both encodings at every offset.
- **A role's share** of the catalog stands for memory, so it is still weighed by position.
- **Table events** hold a whole table. A first byte of 0xff marks the new form. Leases and retired storage hold only numbers and keys, and are unchanged.
- **A backup's JSON files** had the checksum of a second encoding of their parsed contents, so a new field would have made old backups look damaged. From format 8 the first
  line has the checksum of the remaining bytes. Formats 6 and 7 are checked through frozen types.

## Indexes that hold less than they declare

A GIN index has no entries, a DESC key is stored ascending, and included columns are not stored. `Index::encoding` says so, and outlasts any change that does not rebuild the index.
Flags such as "has included columns" were the alternative. An enum was chosen because a new variant makes the compiler show each `match` that must decide.

## What is left of 0.3

Resolving its text-only SQL, and finding the owners that it implied, happen where the rows are read. Two things cannot end there:

- Its text must be bound, so the binder has a lenient mode, which only that conversion turns on. The next change of schema stores the result.
- An [unsteady index](stored-sql.md#earlier-releases) has entries from unknown time zones. That is a fact about its data, which no conversion of its definition can mend.
  Choosing one zone would admit duplicates, and refusing writes until `REINDEX` would stop a restored application. So writers still handle it, by that property.

## Failed runs

Three, all mistakes in new tests: one read a slot through an SQL function that is refused with 0A000, one gave `backup` its arguments in the wrong order,
and one expected an answer without its header line.
