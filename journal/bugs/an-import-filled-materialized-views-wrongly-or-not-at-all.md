# An import filled materialized views wrongly or not at all

## How it showed

Found by the testers of connectors and of open leads, both models. After `--accept-schema-changes` no view was filled. A view that groups by day had UTC's days. One that reads a later one failed with 55000 for good.

## Cause

The trial dropped a refresh whose creation was not among its statements. Refreshes ran with the importer's settings, in the order of the dump.

## Fix

The trial keeps a refresh if the target has the view. `views::fill` uses the source's time zone and search path, and puts off a view that reads an unfilled one.

## Tests

- `tests/bugs/import/a_cut_over_that_accepts_changes_fills_the_materialized_views.py`
- `tests/bugs/import/an_imported_materialized_view_has_the_days_of_its_source.py`
- `tests/bugs/import/an_import_fills_materialized_views_in_the_order_of_their_sources.py`

## Cost

Views are filled after the foreign keys are validated, so they can be read later than before.
