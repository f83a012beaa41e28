# A foreign key's action ran as a statement on each partition

Found by the tester of constraints, a model.

## How it showed

A cascade left a partitioned table's transition tables empty, and fired its partitions' triggers for the statement. SET DEFAULT stored each partition's default.

## Cause

Each partition has a copy of the key, and `act` took the table of the copy for the table of the statement.

## Fix

`Declared::of` finds the key that is no copy. Its table gives the owner, the defaults, the triggers for the statement and the transition tables, and its oid gives the key's turn.

At first a cascade's rows also stayed in the transition table of a partition that the statement had named. The tester of the fix found that (`partitions/constraints_and_triggers::a_cascade_adds_nothing_to_a_partitions_transition_table`).

## Test

`partitions/constraints_and_triggers::a_cascade_fills_a_partitioned_tables_transition_tables`, `partitions/constraints_and_triggers::set_default_gives_the_default_of_the_partitioned_table` and `partitions/constraints_and_triggers::set_null_fires_the_statement_triggers_of_a_partitioned_table_alone`.
