"""S5: a source with many tables compiles the importer's query of its columns, which adds seconds to the pause of a cut-over.

It came with 48298c82, whose query passes `jit_above_cost` from about 900 tables. Here that limit is lowered instead, and the source logs its plans.
"""
from rig import *

with postgres() as p, cluster() as c:
    source = Session(p.url)
    log = Path(source("SHOW data_directory")).parent / "log"
    settings = "session_preload_libraries = auto_explain", "auto_explain.log_min_duration = 0", "jit_above_cost = 100"
    source.must("CREATE TABLE orders (id int PRIMARY KEY)", *[f"ALTER DATABASE postgres SET {setting}" for setting in settings])
    answer = ledgerline("import", "--from", p.url, "--to", c.url, "--check")
    plans = [plan for plan in log.read_text().split("LOG:") if "WITH RECURSIVE parts" in plan]
    assert plans, answer
    expect(sum("JIT:" in plan for plan in plans), 0, what="how many of those queries were compiled")
