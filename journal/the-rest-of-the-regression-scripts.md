# The rest of the regression scripts

**The problem.** Some statements of PostgreSQL's regression scripts neither get its answer nor are refused. [An earlier reading](what-a-value-forgets.md) left out the errors and the catalogs.
**The decision.** Sort them by cause, and mend whatever gives or stores a wrong value, or allows too much.
**The number.** There were 661 among 31,812. They led to five bugs, and 613 are left.

`scripts/compare-scripts` ran all 219 scripts of the branch for PostgreSQL 15 against version 15.18, with `test_setup.sql` as `--setup` where a script names its tables.
Eight or ten ran at once on a busy machine. Some 10,400 more statements depend on a refusal or cannot be compared, and are not counted.

| | at `4ffff453` | after the fixes |
|---|--:|--:|
| The same answer or SQLSTATE | 24,808 | 24,858 |
| Refused | 6,343 | 6,344 |
| A different answer | 71 | 64 |
| Accepted, where PostgreSQL fails | 79 | 77 |
| An error that is neither PostgreSQL's nor 0A000 | 145 | 140 |
| The catalogs differ | 260 | 225 |
| Both fail, with different codes | 106 | 107 |

The last kind returns and stores nothing, and was not sorted further. The tables below are of the first run. The scripts have not been run again since the later mends that they link to, so some statements of those rows may still differ.

## Different answers

| cause | | |
|---|--:|---|
| Ties, `LIMIT` and cursors without an order | 28 | Left to the plan |
| Oids, and the names of temporary schemas and of the first database | 11 | Left to the installation |
| `SHOW transaction_isolation`, which tells the level in force | 10 | [Documented](../docs/read-committed.md) |
| A sequence skipped a number, beside a change of schema or for a constant that failed | 9 | [Mended](bugs/a-slow-sequence-skipped-numbers.md) |
| A busy sequence took blocks, and `log_cnt` | 6 | [Documented](../docs/sql/sequences.md) |
| PostgreSQL drew a number for a statement that we refused | 2 | Made by the comparison |
| The last bit of `cbrt` | 2 | Left to the platform |
| Whether a table was rewritten, a tag for a foreign table, and a `COMMIT` after a statement that only we accept | 3 | No value of a user's |

## Accepted

| cause | | |
|---|--:|---|
| A locale or a role that only the test's PostgreSQL lacked, or an invalid index that only it had kept | 24 | Made by the comparison |
| Options that have no effect here, and are not checked | 16 | Harmless |
| The right answer, where PostgreSQL meets a limit of its own or fails early | 13 | Harmless |
| The syntax of later versions, and an enum's label in the transaction that added it | 7 | The label is [mended](bugs/rare-statements-were-misjudged.md), and so are [two forms of the syntax](bugs/later-syntax-was-accepted.md) |
| Updates of a published table without a key | 6 | We publish the whole row |
| Collations or modifiers that disagree, and a column that is grouped only after a cast | 5 | Modifiers are [mended](bugs/rare-statements-were-misjudged.md). So is grouping, [but for casts that change no value](bugs/grouping-sets-mistook-their-keys.md) |
| Looser rules, such as dropping a constraint that has deferred checks | 5 | That one is [mended](bugs/a-table-changed-under-its-deferred-checks.md) |
| A trigger's error that depends on the order of rows | 1 | Left to the plan |
| An index in a schema that the role may not create in | 1 | [Mended](bugs/an-owner-took-names-without-the-right.md) |
| `OWNED BY` for an identity's sequence | 1 | [Mended](bugs/the-catalogs-misdescribed-sequences-and-indexes.md) |

## Errors

| cause | | |
|---|--:|---|
| They follow from a refusal, or from an invalid index, and the script did not see that | 56 | Made by the comparison |
| Rare forms: dates beyond all timestamps, infinite frames, odd spellings, rights on the catalogs | 61 | Ten forms are [mended](bugs/rare-statements-were-misjudged.md) |
| The right to make a view, temporary tables in a read-only transaction, and the size of a key | 12 | [Documented](../docs/sql.md) |
| The script's limit of 20 s, mostly for an index that was built beside busy sessions | 10 | [Documented](../docs/sql/bulk-loads.md) |
| [`ROW(v.*)` in `SET`](bugs/a-star-in-an-assigned-row-was-one-value.md), [strings that were misread](bugs/strings-were-misread.md), and `pg_sequences.last_value` | 6 | Mended |

Two of the last hid something worse. With other inputs, the star stored a wrong value and the name meant another table.

## The catalogs

| cause | | |
|---|--:|---|
| Views, indexes and conditions are shown as they were written | 93 | [Documented](../docs/sql/catalogs.md) |
| Built-in objects, TOAST, statistics, oids and the types of some columns. Also options that are forgotten, such as `UNLOGGED` | 132 | The options have been [mended](bugs/the-catalogs-forget-options-without-effect.md) |
| Identity columns, the names of indexes, views' triggers, and discarded tables | 35 | [Mended](bugs/the-catalogs-misdescribed-sequences-and-indexes.md) |

## What the comparison cannot see

It ignores notices and the order of rows, and one refused column hides the others of its statement. So some 80 scripts were run again, with notices and order compared.
For 62, the large tables also had indexes, and each column of a query that had failed was tried alone. That found `'010'::xid`, and otherwise only what is left to the plan.
