# A write to a transition table hit its namesake

Found by the tester of SQL, a model.

## How it showed

A trigger's `DELETE` from its transition table emptied a real table of that name.

## Cause

Only `FROM` looked for transition tables.

## Fix

The target of every write is looked for there too, and is refused with 0A000, as in PostgreSQL.

Cost: none.

## Tests

`triggers/firing_order::a_write_to_a_transition_table_spares_its_namesake`, and the story `tests/stories/routines/routines_within.story`.
