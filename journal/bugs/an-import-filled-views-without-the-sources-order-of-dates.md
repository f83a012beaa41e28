# An import filled views without the source's order of dates

## How it showed

Found by the tester who tried to break the fixes of the feed and the import, a model. A materialized view had 4 March for 3 April, and stemmed words that the source's did not.

## Cause

The importer took only the time zone and the search path from the source.

## Fix

Each session of the target also takes the order of dates and the search configuration. The styles of output would break the copy's comparison, so a session has those only while it fills views, with the thresholds of `pg_trgm` and the application's own settings. The check names each that the target refuses.

No catalog lists custom settings. Their names come from the settings of roles and databases, and from calls of `current_setting` in views and routines. One that only the server's configuration has, and whose name is computed, is still missed.

## Tests

- `tests/bugs/import/an_import_fills_materialized_views_under_all_of_the_sources_settings.py`
- `tests/bugs/import/an_import_fills_views_under_the_sources_styles_and_own_settings.py`
