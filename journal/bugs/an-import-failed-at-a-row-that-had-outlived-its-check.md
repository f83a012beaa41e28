# An import failed at a row that had outlived its check

## How it showed

Found by a tester of the import, a model. A table with `CHECK (a > now())` passed the import's check, and its copy then failed with 23514 at every attempt.

## Cause

PostgreSQL tests a check when a row is written, and calls it valid ever after. The importer created each valid check before the copy, so the target tested it again later.

## Fix

A check that reads the clock or the session, or calls a user's function that may, is added at the switch as `NOT VALID` (`schema/momentary.rs`). It is validated afterwards. If old rows fail it, it stays as it is, and the importer says so.

## Other settings, and domains

A later tester, a model, showed that `at::date = day` fails in the same way for a row from another time zone. The rule had listed functions. Now any that is not immutable counts, and so does any cast through text.

A domain's check could not be put off, since `ALTER DOMAIN … NOT VALID` was refused. To refuse all such domains would stop imports that work, as with `VALUE <= now()`. So that form and `VALIDATE CONSTRAINT` now work, and the importer treats domains as it does tables.
The stored form had the flag already, but [it must wait for the upgrade](a-domains-old-values-were-tested-again.md) all the same.

`a_cut_over_tells_a_changed_check_from_a_reprinted_one` then failed: the check of a domain that only the source had was refused before the catalogs were compared. It now goes with its domain.

That showed another bug: a row with such a value could not be updated in any column, because a table's copy of the check was tested at every write. As in PostgreSQL, a column that neither the statement nor a trigger sets is no longer tested.

## Tests

- `tests/bugs/import/an_import_copies_rows_that_have_outlived_their_check.py`, `…_have_outlived_their_domains_check.py` and `…_passed_their_check_in_another_time_zone.py`
- `tests/stories/domains/checks_and_casts.story::an_update_does_not_test_a_domain_that_it_leaves_alone`

## Cost

Each such check reads its table once more, while the target is in use.
