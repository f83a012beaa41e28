# A dump had a constraint whose statement failed

Found by the tester who recorded clients' requests, a model.

## How it showed

A `pg_dump` beside a lone `ADD CONSTRAINT` had it as `NOT VALID`, though the statement then failed.

## Cause

`pg_constraint` listed an unfinished constraint like one that was added `NOT VALID`.

## Fix

`pg_constraint`, `relchecks` and the information schema leave it out. Writers obey it meanwhile, so an error may name a constraint that is not listed.

Four older tests looked at `pg_constraint` to see that a build was under way or had left something behind. They now look at `pg_depend` or `relhastriggers`, which show it at the same moments.

## Test

`stored/a_dump_has_no_constraint_whose_statement_failed.py`. `an_unfinished_constraint_is_never_said_to_exist` forces the race.
