# ROLLBACK TO ended a pipeline's retries

## Who found it

The tester of the record, a model.

## How it showed

A pipeline with a ROLLBACK TO got 40001 for a mere conflict.

## Cause

Its history was dropped, in case an error had come before. But an error drops the history by itself.

## Fix

ROLLBACK TO is a step like any other.

## Test

`tests/bugs/isolation/a_pipeline_that_rolls_back_to_a_savepoint_needs_no_retry.py`.
