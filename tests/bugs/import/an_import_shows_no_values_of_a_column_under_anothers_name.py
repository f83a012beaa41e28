"""S2: after the source has swapped the names of two columns, or dropped a column and added it again, a following import's target shows rows that the source never had.

Promises D78, D132. Neither change rewrites the table, and the stream's rows are matched with the target's columns by name. So old rows keep the values
of the column that had the name before, beside new rows, until the cut-over. Names that are swapped back leave wrong values even after `--cut-over --no-compare`.
It shows every time, on 0.4.0 too. To stand still, to stop or to give 55000 holds.
"""
# Slow set: takes long.
from _import import Import
from _subscriber import eventually
from rig import *

ROWS = "SELECT id, paid, due FROM fees ORDER BY id"
SWAP = "ALTER TABLE fees RENAME paid TO other; ALTER TABLE fees RENAME due TO paid; ALTER TABLE fees RENAME other TO due"
DROP, ADD = "ALTER TABLE fees DROP due", "ALTER TABLE fees ADD due int"
INSERT = "INSERT INTO fees (id, paid, due) VALUES (2, 30, 40)"
CHANGES = {"swapped": [f"{SWAP}; {INSERT}"], "swapped_back": [f"{SWAP}; {INSERT}; {SWAP}"], "replaced": [f"{DROP}; {ADD}; {INSERT}"],
           "replaced_later": [f"{DROP}; INSERT INTO notes VALUES (1)", f"{ADD}; {INSERT}"]}

with postgres() as p, cluster() as c:
    results = []
    for name, (*earlier, last) in CHANGES.items():
        for side in p, c:
            Session(side.url).must(f"CREATE DATABASE {name}")
        urls = [f"{side.url.split('?')[0].rsplit('/', 1)[0]}/{name}" for side in (p, c)]
        source = Session(urls[0])
        source.must("CREATE TABLE fees (id int PRIMARY KEY, paid int, due int)", "INSERT INTO fees VALUES (1, 10, 20)", "CREATE TABLE notes (id int PRIMARY KEY)")
        before = source.rows(ROWS)
        with Import(*urls) as running:
            assert running.is_running(), running.said()
            target = Session(urls[1])
            for change in earlier:
                source.must(change)
                assert eventually(lambda: target("SELECT count(*) FROM notes"), 1) == 1, running.said()
            source.must(last)
            eventually(lambda: target.rows(ROWS) != before or "suspended" in running.said(), True, 10)
            wanted = source.rows(ROWS)
            results.append((f"the target's rows, {name}", target.rows(ROWS), wanted, before, "55000"))
            if name == "swapped_back":
                assert running.cut_over("--no-compare"), running.said()
                results.append(("the rows of the opened target", target.rows(ROWS), wanted))
    expect_all(*results)
