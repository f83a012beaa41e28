# A folder's marker counted as a file (L26)

Found by the tester of known bugs and leads, a model.

## How it showed

`export` called an empty folder of a bucket not empty.

## Cause

The listing had the empty object that stands for the folder.

## Fix

No listing has it now. No cost.

## Test

`tests/bugs/feed/an_export_takes_an_empty_folder_of_a_bucket.py`
