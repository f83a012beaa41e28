"""S1: a plain import whose copy starts again at a new snapshot leaves out the tables that were made meanwhile, and reports success.

The schema and the list of tables are those of the first run (`begin` in crates/operate/import/src/steps.rs), while `copy` takes a new snapshot if the old one is
lost, as after a restart of the source or an hour's pause. Only an import that follows ever looks for new tables. The comparison goes by the same old
list, so it says that both sides are the same, and "The import is finished." The target is then a state that the source never had.

A fix: whenever a snapshot is taken, compare the source's outline at it with the saved one, and refuse or begin afresh if they differ.
"""
# Slow set: depends on a race.
from rig import *

with postgres() as p, cluster() as c:
    source = Session(p.url)
    source.must("CREATE TABLE orders AS SELECT id FROM generate_series(1, 100000) id")
    words = ["import", "--from", p.url, "--to", c.url]
    first = subprocess.Popen([BINARY, *words, "--piece-size=8", "--jobs=1"], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
    next(line for line in first.stderr if line.startswith("Copying"))
    first.kill()
    # As a restart of the source would.
    source.must("SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity WHERE application_name LIKE 'ledgerline%'")
    source.must("CREATE TABLE archive (id int)", "WITH old AS (DELETE FROM orders WHERE id <= 60000 RETURNING id) INSERT INTO archive TABLE old")
    again = ledgerline(*words)
    print(again.stderr, again.stdout)
    if again.returncode == 0:
        target = Session(c.url)
        expect((target("SELECT count(*) FROM orders"), target("SELECT count(*) FROM archive")), (40000, 60000), (100000, "42P01"),
               what="the rows of orders and archive")
