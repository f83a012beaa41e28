"""S5: a scan of rows of many megabytes can meet stalls of over 2 s in all, and is then answered late instead of failing. Its answer is right, and no one stall lasts over 2 s.

A gateway sees bytes arrive, but not whether a silent storage node is reading a row or stands still. So it allows a second
for each 16 MiB that was read (crates/commit/transaction/src/state/short_read.rs), and a stall can hide in that.

Tried: judging each page by the pace of the others failed honest reads on a link that slows down, and missed stalls that hit most pages.
With no allowance, a scan of thirty rows of the largest size would have 70 ms for each, and would fail with no fault.
"""
# Expected to fail until its bug is fixed.
# Slow set: judges a time.
from rig import *
from _stalls import *

expect_end_within_two_seconds(row_bytes=30_000_000)
