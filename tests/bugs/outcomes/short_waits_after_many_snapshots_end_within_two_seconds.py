"""S5: Under PostgreSQL's READ COMMITTED, once a query's function has taken 32 snapshots, waits of under 250 ms for further ones do not count towards its 2 s. The answer is right, but late.

Promises: B6, D203. 0.4.0 has it too. See journal/bugs/short-waits-for-snapshots-did-not-add-up.md.
"""
# Slow set: takes long, judges a time.
from _slow_snapshots import expect_two_seconds

expect_two_seconds(quick_statements=40)
