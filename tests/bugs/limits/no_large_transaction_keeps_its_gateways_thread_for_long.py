"""S4: To lock, change and roll back 800,000 rows keeps a gateway's thread from its other sessions for up to a second of processor time at a stretch.

Promise: docs/limits.md ("a long statement yields its thread every quarter of a millisecond").
Cause: passes over all of a transaction's locks or writes, in crates/commit/transaction, had no checkpoint.

This allows ten times what the log calls a long turn, for a few passes that are still unbroken.
"""
# Slow set: takes long, takes gigabytes, judges a time.
from rig import *
from _turns import turns_of_large_transactions

turns = turns_of_large_transactions()
expect({task: length for (role, task), length in turns.items() if role == "gateway" and task != "node" and length > 200}, {},
       what="the turns of over 200 ms")
