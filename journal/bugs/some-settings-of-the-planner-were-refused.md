# Seven of PostgreSQL's settings for its planner were refused

Found by the tester of the untried promises, a model.

## How it showed

`SET constraint_exclusion = on` got 0A000, though the manual says that such settings are ignored.

## Cause

The list lacked them.

## Fix

It now has all of PostgreSQL 15's.

## Cost

None.

## Test

`catalog/options_and_settings::every_setting_of_the_planner_is_accepted`.
