# Crowds that sent much took a gateway past its limit

## How it showed

A thousand sessions each sent 500 rows of 1 KB to a `COPY`, and took a gateway of 256 MB to between 257 and 273 MB. With binary rows it was 281 MB, and with narrow ones 319 MB.
4,000 sessions that each sent one query or parameter of 60 KB took it to 385 and 406 MB, and none was refused.

## Cause

1. **The system's count was ignored while less than half of the limit was in use.** The `COPY`s kept the gateway's own count at 126 to 128 MB: above that some were refused, and below it none.
   Those that ended left holes among the blocks of those that went on. So the allocator came to hold up to 249 MB for those 127, and nobody looked.
2. **A connection kept the buffer of its longest message,** up to 128 KB, for as long as it lived. No session counted that.
3. A message of up to 16 KB was not counted while it arrived, nor any whole message while its session waited for a turn.

## Fix

1. The system's count matters as soon as a sixteenth is in use, which is the least that a crowd holds. Below half, large sessions are refused only from seven eighths on, since much of that count may be used again.
   It is measured after so many bytes have been allocated and freed, even if the two cancel out.
2. A message of over 4 KB takes its buffer along, and at most 4 KB are read behind it. An idle connection's buffer has at most 8 KB.
3. While memory is scarce, messages count as unfinished from 4 KB up. A crowd's message is refused as it arrives if it is longer than what its transaction may take.

Thirteen such crowds of 1,000 to 6,500 sessions, three of them over TLS, now peak at between 217 and 247 MB. With the first two parts alone, one still reached 260 MB on a busy machine.

## Tests

In `tests/bugs/limits`: `a_crowd_of_copies_stays_within_the_gateways_memory.py` and `crowds_that_send_much_stay_within_the_gateways_memory.py`.

## Attempts to break it

We ran honest loads on a gateway of 256 MB, six times with each binary: 1, 4, 16 and 100 at once, rows of up to 20 MB, and statements of 5 to 50 MB.
Those near the limit were refused now and then by both, about equally often. The old binary reached 278 MB there, and the new one 239.

A second review sent a parameter of every length up to 17,000 bytes, cut at a random place, and 600 pipelines and `COPY`s with lengths around each buffer's size, and a hundred more over TLS. All answers were right.
Twelve sessions made 18,665 transactions beside crowds that came and went. The 3,674 that were refused left no row, the others left all of theirs, and none of another role was refused.
After seven kinds of crowd had shrunk to under 2,000 connections, large statements worked again at the first try, a second later. At 650 MB, both binaries let 16,924 idle connections in.
That review found [a session that hung](a-refused-message-of-a-failed-copy-hung-its-session.md), and [bursts that still passed the limit](a-statement-took-memory-before-its-first-checkpoint.md).

## Cost

A gateway whose allocator has wasted so much that the system counts seven eighths refuses sessions of over 4 MB, and crowds, until that is given back.
A message of 4 to 64 KB takes a few more reads and allocations, as a longer one always did. That was not timed.
