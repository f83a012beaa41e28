"""S2: two exports that start together at one path both end with 0, and leave `export.json` beside tables of different snapshots.

That is what a cron job on two machines, or a scheduler's double start, does. The folder then shows parts of transactions.

Promise: D77 (all tables at one snapshot, and `export.json` exists only if the export is whole).
Cause: `export` in crates/operate/extract/src/export.rs lists the folder once, claims nothing, and then overwrites with `Store::put`. The folder
stays empty until the first file is complete. A backup claims its folder with `put_new`.
Seen in the first few rounds of each run. Control: with CONTROL=1 the second export starts once the first has ended, and is refused.
"""
# Slow set: depends on a race.
import re

from rig import *

TABLES = [f"part_{number}" for number in range(24)]

with cluster(gateways=1, journals=1) as c, scratch() as folder:
    one, is_over = Session(c.url), threading.Event()
    one.must(*(f"CREATE TABLE {table} AS SELECT 'version<0>' AS v" for table in TABLES))

    def write():
        """Every commit gives all tables the same version."""
        version = 0
        while not is_over.is_set():
            version += 1
            one("; ".join(f"UPDATE {table} SET v = 'version<{version}>'" for table in TABLES))

    def export(to):
        return subprocess.Popen([BINARY, "export", "--dir", c.folder, "--to", to], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    writer = meanwhile(write)
    try:
        for turn in range(30):
            to = folder / f"export{turn}"
            first = export(to)
            if os.environ.get("CONTROL"):
                first.wait()
            time.sleep(0.005 * (turn % 6))
            codes = export(to).wait(), first.wait()
            if (to / "export.json").exists():
                # A file's statistics have its one value in clear.
                versions = {int(re.findall(rb"version<(\d+)>", file.read_bytes())[-1]) for file in to.glob("public/*/*.parquet")}
                expect(len(versions), 1, what=f"round {turn}: the exports ended with {codes}; the number of versions {sorted(versions)} in the folder")
    finally:
        is_over.set()
        writer.result()
