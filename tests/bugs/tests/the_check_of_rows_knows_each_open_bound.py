"""S5: scripts/check-rows.sql misjudges bounds with MINVALUE or MAXVALUE.

Variants of the_check_of_rows_passes_sound_databases.py. Rows lie on both sides of each edge, so a condition that is too narrow
accuses the partition, and one that is too wide accuses the default one.
"""
from rig import *

BOUNDS = [("x, y", f"(2, {low}) TO (4, {high})") for low in ["MINVALUE", "'c'", "MAXVALUE"] for high in ["MINVALUE", "'c'", "MAXVALUE"]]
BOUNDS += [("x, y", "(MINVALUE, MINVALUE) TO (3, 'c')"), ("x", "(3) TO (MAXVALUE)"), ("y", "(MINVALUE) TO ('MAXVALUE')")]

with server() as running:
    session = Session(running.url)
    for n, (key, bound) in enumerate(BOUNDS):
        session.must(f"CREATE TABLE t{n} (x int, y text) PARTITION BY RANGE ({key})", f"CREATE TABLE home{n} PARTITION OF t{n} FOR VALUES FROM {bound}",
                     f"CREATE TABLE rest{n} PARTITION OF t{n} DEFAULT",
                     f"INSERT INTO t{n} SELECT * FROM unnest(ARRAY[1, 2, 3, 4, 5, NULL]) x, unnest(ARRAY['A', 'c', 'z', NULL]) y")
    expect(subprocess.run([POSTGRES / "psql", "-qX", running.url, "-f", "scripts/check-rows.sql"], capture_output=True, text=True).stderr, "")
