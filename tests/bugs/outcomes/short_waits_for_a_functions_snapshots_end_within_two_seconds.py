"""S5: Under PostgreSQL's READ COMMITTED, a query's waits for its function's snapshots do not count towards its 2 s if each is under 250 ms. The answer is right, but late.

Promises: B6, D203. 0.4.0 has it too.
"""
# Slow set: takes long, judges a time.
from _slow_snapshots import expect_two_seconds

expect_two_seconds(quick_statements=0)
