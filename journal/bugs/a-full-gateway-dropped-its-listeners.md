# A full gateway dropped its listeners

## How it showed

Twelve listeners each left 47 MB unread, in a gateway of 512 MB. Seven lost their connections, although each may leave 64 MB.

## Cause

Unread notifications were only ever in memory, so [their bound](unread-notifications-filled-the-gateway.md) could be kept only by failing listeners.

## Fix

Once they take an eighth of a thread's memory, further ones go to a temporary file. Each is written once, and a listener keeps only where its own begin.
What the disk refuses stays in memory. So a listener is failed early only if memory is scarce and there is no room on disk either.

## Tests

- `tests/bugs/limits/a_listener_may_leave_64_mb_unread_in_a_full_gateway.py`
- `crates/commit/transaction/src/stream/notifications/tests.rs`, which compares the queues with a model, on disks that fail too

## Attempts to break it

A second review had 24 listeners of two databases fall behind in a gateway of 256 MB, and `UNLISTEN`, `LISTEN` and roll back while they had notifications in files.
All 796,780 came once and in order. The files had no name and could be read only by their owner, and none stayed open afterwards.
With a `TMPDIR` that did not exist, 18 listeners lost their connections, and none had gone past a gap. A slow disk was not tried.

## Cost

A thread may have 64 files open, of 64 MB each. They are not encrypted. It writes and reads them itself, so a slow disk holds up its other sessions.
