# A RANGE frame's edge moved back

Found by the tester of clients and SQL, a model, from an earlier tester's lead.

## How it showed

A running sum over a month or a day had other rows than PostgreSQL's, at a month's end and at a change of clock.

## Cause

Each row searched for its own limit. "A month before" can be earlier for a later row, and PostgreSQL's edges only move on.

## Fix

Each row goes by the furthest limit so far.

## Test

`queries/window_functions::a_range_frame_of_a_month_or_a_day_has_postgresqls_rows`.
