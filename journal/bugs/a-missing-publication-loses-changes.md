# A missing publication loses changes

## How it showed

What was committed between `ALTER PUBLICATION … RENAME` and the subscriber's change to the new name never arrived.

## Cause

A name that meant nothing at the stream's position published nothing, and the slot moved on.

## Fix

Such a name means what it does at present: the same publication under its earlier name, or else its present definition. If it means nothing at present either, the stream stops with 42704.
So nothing is lost between a drop and a new publication of that name either, and the stream is not stuck for good.

## Tests

`a_stream_stops_where_its_publication_is_missing_and_then_loses_nothing`, and `a_renamed_publication_loses_no_change` in tests/bugs/feed.

## Attempts to break it

A second engineer, who did not write the fix, renamed a publication twice and back, and dropped and made it again: for one table, for all, and empty at first.
A stream that started afterwards got every row that was published, or stopped with an error if a name was missing.

## Cost

A slot that is older than its publication is sent the changes from before that existed. A stream reads the present catalog at each change of schema.
