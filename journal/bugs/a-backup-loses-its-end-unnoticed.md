# A backup loses its end unnoticed

## How it showed

A continuous backup without its newest files of commits passed `restore --check`, and was restored without those commits.

## Cause

The listing of the folder was taken for the whole stream.

## Fix

A file beside the manifest says how far the stream has been written. If less is there, or that file is missing, a restore names what is missing and asks for `--until`.

## Tests

`a_stream_that_has_lost_its_end_is_restored_only_to_a_moment_that_is_named`, and `a_restore_notices_that_the_stream_is_gone` in tests/bugs/feed.

## Attempts to break it

A second engineer, who did not write the fix, restored a full and a continuous backup of commit 95cb781, which have no record of their reach. The latter had loads, a rewrite and renames in its stream,
and was restored to its end, to a moment, and as one table. All were right.

## Cost

A second small write for each interval. A backup that only 0.3 has written has no such file, and is not checked for this.
