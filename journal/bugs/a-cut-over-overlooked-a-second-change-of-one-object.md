# A cut-over overlooked a second change of one object

## How it showed

Found by the tester of clients and connectors, a model. Both sides had one migration, and only the source had the next. The cut-over remarked that they printed a function differently, and the target charged the old fee.

## Cause

A difference refused the cut-over only if the target's object was as it began. Any change in the target passed for the right one.

## Fix

Every difference now refuses, unless it is excused by name. Two texts count as the same only if the source, given each as a temporary view or function, prints or stores the same (`catalogs/reprint.rs`).

| option | verdict |
|---|---|
| Require equal texts | It would refuse most migrations that both sides have had, since the target prints expressions much as they were written |
| Have the target print the source's text | Not tried, for the same reason |
| Compare only what the source prints | Tried. It failed `a_cut_over_is_refused_until_the_target_has_each_change.py`, because the target follows a renamed column with an alias. So the trees are compared too, without aliases |
| Go on excusing an index or a check that differs only in its name | Tried for new objects alone. The new test then showed a second renaming go unnoticed, and `ON CONFLICT ON CONSTRAINT` needs the name |
| Excuse no name at all | Tried. It failed `an_altered_source_is_cut_over_with_all_its_rows.py`, where two tables swap their names |

Four differences are still only named: the names of the indexes of such tables, an index that only the target has, a new view, routine or type that only the target has, and all of an import that 0.4.0 began.
The new test's first runs failed by its own fault: a new table is refused before the catalogs are compared, and the target has no deferrable primary key. The cluster's test first failed because the import's check refused its new view of a domain's array.

## Tests

- `tests/bugs/import/a_cut_over_notices_a_second_change_of_one_object.py`
- `tests/bugs/import/a_cut_over_needs_each_migration_on_both_sides.py`
- `a_cut_over_tells_a_changed_check_from_a_reprinted_one` in the cluster's tests, with its mutants

## Cost

Six small transactions in the source for each such object, all rolled back, before writes are stopped. An operator who changes a carried object in the target alone now needs `--skip-unsupported`.
