# `LIKE` copied a check as not valid

Found by the tester of SQL, a model.

## How it showed

A new table's copy of a `NOT VALID` check was not valid either.

## Cause

The flag was copied.

## Fix

The copy is valid.

The other cases of `domains/checks_and_casts::a_replaced_view_keeps_its_columns_domains` were [mended later](definitions-were-judged-otherwise.md).

## Test

The end of the story `tests/stories/foreign_keys/old_orphans.story`.
