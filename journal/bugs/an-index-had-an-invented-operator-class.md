# An index had an invented operator class

## How it showed

`pg_index.indclass` led to `default_ops`, and tools that read a schema copied that name into statements which no server takes. `jsonb_path_ops` was lost in the same way.

## Cause

`pg_opclass` had one row for all defaults. `CREATE INDEX` judged a class by the ending of its name, so it took `no_pattern_ops` and `int4_ops` on any type, forgot `varchar_ops`, and refused `range_ops`.

## Fix

The catalog has PostgreSQL 15's classes for our types and methods, in `operator_classes.txt`. One function chooses a key's class, for `CREATE INDEX`, `indclass` and the definition.
A key still stores only a class that is not the default, so no stored form changes, and the default follows a column's type.
An older index whose method has no class for its type shows that of a B-tree, which is what it is built as.

## Tests

`tests/stories/expressions/values_and_casts.story::an_index_has_its_real_operator_class_in_the_catalog`, and the story `tests/stories/indexes/operator_classes.story`, which has PostgreSQL's answers for 34 types under four methods.
The script's first run failed twice by its own fault: one query lacked `ORDER BY`, and one compared the text of expressions, which we print without added casts.

The first version of the fix broke `pg_dump` wherever `btree_gin` was installed, since `pg_depend` did not say that its classes belong to it. `a_dump_keeps_the_operator_classes_of_its_indexes.py` guards that.

## A second reading

6,000 statements of `CREATE INDEX`, over our types and domains, six methods and PostgreSQL's classes, ran on e0bd83f0, on a87005ed and on PostgreSQL 15.
None that both of the others take is refused now, and none that PostgreSQL refuses is taken. The indexes of Procrastinate, River and the workloads import as before.
