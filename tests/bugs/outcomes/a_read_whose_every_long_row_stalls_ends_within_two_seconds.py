"""S5: a read of long rows was late if most of its large pages met a stall, since it took that for the pace of its link.

Here each of two scans has one long row, and meets a stall of about 1.4 s there.
"""
# Slow set: judges a time.
from rig import *
from _stalls import *

expect_end_within_two_seconds(row_bytes=1_100_000)
