# A prepared query read an index of another time zone

## How it showed

After `SET timezone`, a statement that had been prepared before it missed rows, if it read an index whose function only claims to be immutable.

## Cause

Such a statement is planned under the zone in which it was prepared, so that its literals keep their meaning. The indexes were judged by that zone too, although the plan runs under the session's.

## Fix

A plan that is made under one zone and run under another uses no index that depends on the zone. It is cached apart from the plans of the sessions that are really in the first.

## Tests

- tests/stories/prepared_statements/parameters.story::a_prepared_query_leaves_an_index_of_another_time_zone

## Attempts to break it

A second review tried a prepared `UPDATE`, a partial index, a driver's prepared statement, a view, functions in both languages, and a change of zone within a routine, to the other zone and back. Each found the right rows.

## Cost

Such a plan does without the index even if the session has moved to the index's own zone.
