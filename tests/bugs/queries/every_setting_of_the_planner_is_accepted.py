"""S5: Seven of PostgreSQL 15's planner settings are refused with 0A000, among them `constraint_exclusion`. No answer is wrong.

The four `enable_…` settings of PostgreSQL 16 to 18 get 42704. Those are not judged here.
Promise: D255 (docs/sql/types.md: "Those that only tune PostgreSQL's planner are accepted and ignored").
Cause: the list in crates/sql/context/src/settings.rs lacks them.
Seen every time. 0.4.0 has it too. It holds with ON_POSTGRES=1.
"""
from rig import *

SETTINGS = ["enable_seqscan = off", "constraint_exclusion = on", "recursive_worktable_factor = 2", "geqo_effort = 3", "geqo_generations = 10",
            "geqo_pool_size = 100", "geqo_seed = 0.5", "geqo_selection_bias = 1.5"]

with server() as s:
    session = Session(s.url)
    expect_all(*[(setting, session(f"SET {setting}"), -1) for setting in SETTINGS])
