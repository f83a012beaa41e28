# setval changed which sequence lastval speaks of

## Who found it

The tester of clients, a model.

## How it showed

A line was filed under the wrong order.

## Cause

`setval` moved its sequence to the place where `lastval` looks.

## Fix

Only `nextval` does.

## Test

`tests/stories/sequences/sequences.story::lastval_is_of_the_sequence_that_nextval_used_last`.
