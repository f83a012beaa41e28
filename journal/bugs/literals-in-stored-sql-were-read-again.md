# Literals in stored SQL came to mean something else

## How it showed

A range of times in an index or a check was read in each session's time zone, so a unique index admitted duplicates. So was a time in `USING`, during a rewrite beside writers. `RENAME VALUE` missed labels within arrays and rows. And `'[now,)'` was frozen in a shared plan.

## Cause

Only plain dates and times were pinned, by a search of the text, and labels were found by another.

## Fix

[Stored SQL is bound once](../stored-sql.md), and keeps the value of every literal that has a date, a time, a label or an object's name anywhere in it. The same test of a type decides what a plan must not freeze.

## Tests

`tests/stories/stored_sql/stored_sql.story`, and in `tests/bugs/stored`:

- `a_range_literal_is_read_when_postgresql_reads_it.py`
- `indexes/expressions_and_rebuilds::a_range_of_times_in_an_index_means_the_same_in_every_session`
- `a_rewrite_beside_writers_reads_its_literals_in_its_own_session.py`
- `indexes/expressions_and_rebuilds::renaming_a_label_keeps_the_meaning_of_indexes_and_defaults`

## Attempts to break it

A second engineer, who did not write the fix, tried literals of times, labels and names in some 30 places. The ranges of a restored backup [changed their meaning](an-index-was-read-in-the-wrong-time-zone.md).
Two more findings are fixed since: [a literal that is read as two types](a-literal-of-two-types-was-refused.md), and [a restored view that names a renamed type](a-restored-view-named-objects-in-text.md).

## Cost

Such a literal is shown as its value, and no longer as it was written.
