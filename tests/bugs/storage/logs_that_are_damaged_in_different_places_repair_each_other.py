"""S1: If each of a journal's three logs has one bad record, a different one in each, the commits behind them are lost, though every record has two sound copies (K5).

Promise: D138.
Cause: a replay ends a log at its first bad record, and nothing joins the sound parts of several.
Control: with CONTROL=1 only one log is damaged.
"""
# Slow set: takes long.
import os

from _logs import expect_all_orders

expect_all_orders(damaged=[10] if os.environ.get("CONTROL") else [10, 20, 30])
