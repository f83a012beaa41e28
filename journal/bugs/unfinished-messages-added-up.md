# Unfinished messages added up

## How it showed

600 connections each began a message of a megabyte, and took a gateway that was limited to 256 MB far past that.

## Cause

Only messages of over 1 MB were ever refused, and nothing added up the shorter ones.

## Fix

Each thread counts its unfinished messages of between 16 KB and 1 MB. They may take a quarter of its memory, or a thirty-second while memory is scarce. Beyond that the oldest is thrown away, and its
client gets 53200 when it has sent the rest. So a crowd that never finishes cannot keep out a client that does.

What small sessions keep adds up in the same way. Once seven eighths of the limit are in use, a session counts as large from 256 KB.

## Tests

`the_oldest_message_makes_way_and_a_finished_one_leaves_room` in `crates/sql/gateway/src/unfinished.rs`, and `tests/bugs/limits/many_small_messages_stay_within_the_gateways_memory.py`.

## Attempts to break it

A second review found that both new rules [refused small statements of other roles](a-crowd-failed-other-roles-statements.md), which the documents promise never happens. They now fall on the role that crowds the gateway.
Sessions of under 256 KB [still added up](tiny-sessions-added-up.md).

## Cost

A few allocations for each message of over 16 KB that takes more than one read.
