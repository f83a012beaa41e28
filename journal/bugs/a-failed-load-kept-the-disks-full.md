# A failed load kept the disks full

## How it showed

A tester of storage, a model, ran a `COPY` that did not fit. It failed, and the empty cluster then refused every insert for ten minutes.

## Cause

A store kept each file that had not been attached for ten minutes, however full its disk was.

## Fix

A store whose disk is down to its reserve keeps such a file for 10 s, unless attachments are waiting in its stream.

## Tests

- tests/bugs/storage/a_load_that_does_not_fit_gives_back_the_disk.py

## Cost

A load that takes a disk to its reserve, and then waits 10 s before it attaches, fails. It would have failed at its next file.
