"""S4: A journal stays down if two of its replicas each have a corrupt log record that was written before their machines last restarted (K5). Nothing is deleted.

Promise: D138.
Cause: the record of each replica's latest incarnation lies beyond the damage, so both count as disks that have forgotten.
See journal/bugs/damaged-logs-were-not-joined.md.
Control: with CONTROL=1 only one log is damaged.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long.
import os

from _logs import expect_all_orders

expect_all_orders(damaged=[10] if os.environ.get("CONTROL") else [10, 20], restarts_first=True)
