# A pipeline drew numbers for statements that had not begun

## How it showed

A role took numbers from a sequence on which it had no privilege, by an insert that waited in its pipeline and was then denied. The tester of privileges, a model, found that in 0.5.0.
And a poller skipped an event, since `pg_locks` showed no writer while a pipeline held a lower id. The tester of transactions, a model, found that.

## Cause

The first insert's draw also asked for the later inserts' numbers. Only `nextval` itself checks the privilege and lists the writer.

## Fix

No number is taken for a later statement. [What the shortcuts earn](../what-the-shortcuts-earn.md) says why it was not mended.

## Tests

`a_pipeline_takes_no_number_for_an_insert_that_has_not_begun` in `crates/sql/session/tests/open_writers.rs`, `tests/bugs/access/a_pipeline_draws_no_number_from_a_sequence_that_its_role_may_not_use.py` and `tests/bugs/locks/a_poller_skips_no_id_that_a_pipeline_has_drawn_ahead.py`.

## Cost

A round trip for each further sequence of a pipeline, which is about a tenth of the rate of the spelling `serial`.
