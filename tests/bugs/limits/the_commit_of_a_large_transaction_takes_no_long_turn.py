"""S5: A commit of 800,000 rows keeps its checker from all other commits for 0.2 to 0.6 s, twice, and its gateway's thread and the stores for less.

Promise: docs/limits.md ("a long statement yields its thread every quarter of a millisecond"). docs/sql/limits.md allows such a commit about a second.
Cause: a checker judges an attempt in one turn, and applies an epoch in one. A gateway encodes each check and each entry in one.
Fix: see journal/long-turns.md.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long, takes gigabytes, judges a time.
from rig import *
from _turns import turns_of_large_transactions

expect(turns_of_large_transactions(), {}, what="the turns of over 20 ms")
