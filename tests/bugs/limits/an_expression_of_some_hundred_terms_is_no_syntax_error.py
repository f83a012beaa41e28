"""S5: a sum of 400 to 1,000 terms is a syntax error (42601), although shorter and longer ones work, and docs/sql.md promises about 4,000 levels.

`parse` (crates/sql/parser/src/lib.rs) reads a text of up to 2,048 bytes on the session's fiber. There the C library's own guard of its stack
gives up after some 350 levels, where on a helper's thread it does not. `from_parser` calls whatever the library says a syntax error.

Fix: tell the library how much stack a fiber has, or offload by depth too. Report its limit as 54001.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    session = Session(s.url)
    expect_all(*[(f"{terms} terms", session("SELECT " + "+".join(["1"] * terms)), terms) for terms in [300, 400, 800, 1100]])
