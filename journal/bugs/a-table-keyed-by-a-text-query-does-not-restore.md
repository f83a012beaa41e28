# An old table that is keyed by a text query does not restore

**What this page leaves open was [closed in 0.5](../what-an-upgrade-leaves-behind.md).**

Found by the tester of upgrades, a model. **It is open,** and 0.4.0 did not have it.

**How it showed.** A dump of a table of 0.4.0 that is partitioned by a `tsquery`, or has a foreign key to one, is refused with 0A000.

**Cause.** Those refusals are the fixes for [partitions](equal-text-queries-went-to-two-partitions.md) and [unique keys](a-unique-text-query-admitted-an-equal-one.md) that told equal queries apart.

**Fix.** None was built. Each way that we read through trades this loud failure for a risk of wrong rows:

| way | why not |
|---|---|
| Lift the refusals | The two bugs come back |
| Route every table without the marks | An old table's rows may be where their bytes sent them, so its unique key would admit a duplicate of one |
| Note the routing in the catalog | The forms of 0.4.1 were frozen by then |
| Match children without the marks | A key's values have no type where they are compared, which is in about thirty places, cascades included |

**Test.** `backup/an_old_table_that_is_keyed_by_a_text_query_restores_from_a_dump.py` is marked.
