# A crowd buried storage

## How it showed

1,280 clients started range scans on a cold gateway. Storage stopped answering, was taken for dead, and was still at work half a minute after the clients had left.

## Cause

A gateway sent every lookup at once, and each unanswered one again to every replica, even after its reader had gone. Storage served all that had arrived in one turn, however old it was.

## Fix

A gateway's thread has at most 2,048 lookups under way that it first sent to one replica. The others wait in the gateway, with their usual time limit. While any wait, a replica that is answering has
five times as long before another is asked. A lookup that nobody waits for is dropped.

A turn of storage serves at most 1,024 reads, or 32 MB of long answers, and then the stream has its turn. A read that has queued for half a second is sent elsewhere.

## Tests

`a_crowds_lookups_wait_in_the_gateway_and_go_with_their_readers` in `crates/verify/simulator/tests/heavy.rs`, and `tests/bugs/limits/storage_answers_again_once_a_crowd_has_left.py`.

## Attempts to break it

A second review followed each way in which a held lookup can end, and found none that leaks a place in a window. Crowds of up to 300 connections that scan and hang up are now among the hostile statements.

## Cost

A thread with more than some 6,000 lookups of one range sends the rest a round trip later.
