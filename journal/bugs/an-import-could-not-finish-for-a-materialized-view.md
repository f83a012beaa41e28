# An import could not finish for a materialized view

## How it showed

Found by the testers of connectors and of outside assumptions, both models. After the source was closed, each run failed at a view that called a volatile function, or whose owner a policy bound. Later views stayed empty.

## Cause

No refresh was ever tried. They ran with `row_security` off, and the first failure stopped the rest.

## Fix

The check tries each on the empty tables, and the request for the cut-over tries it on the rows, with all else that the switch does. `row_security` is on, unless the owner has `BYPASSRLS` in the source: then a bound view fails, and does not silently lose rows. A failure after the switch is named, and holds up nothing else.

## Tests

- `tests/bugs/import/an_import_fills_each_materialized_view_that_its_check_passed.py`
- `tests/bugs/import/an_import_that_passes_its_check_fills_its_materialized_views.py`
- `tests/bugs/import/a_materialized_view_is_tried_on_its_rows_before_the_source_is_closed.py`

## Cost

Each view is computed once more, before writes are stopped. One that reads a table which is out of date cannot be tried on its rows.
