# COPY took an end marker with any ending

## How it showed

`\.` ended the data even if its line ended otherwise than the earlier ones, or not at all. PostgreSQL fails with 22P04, or in CSV loads an unended one as a row.

## Cause

The decoder looked for the marker before either ending, and counted the newline that it adds to data that lack one.

## Fix

`Decoder::is_at_end` asks for the ending of the first line, and looks only at what the client has sent.

## Tests

`tests/stories/writes/copy.story::copy_rejects_an_end_marker_with_another_ending`. Each pair of endings was compared once with PostgreSQL 15, as text and CSV, whole and byte by byte.

## Attempts to break it

A second review compared 20 files with PostgreSQL 15, as text, CSV and CSV with a header, whole and byte by byte, and four scripts of psql's. All endings agreed.
But in text a `\.` that ended nothing was loaded as a dot. It now fails with 22P04 (`writes/copy::copy_takes_no_end_marker_for_data`). So does one at the end of a longer line, where PostgreSQL 15 silently drops all later rows.

## Cost

Such files now fail, as in PostgreSQL.
