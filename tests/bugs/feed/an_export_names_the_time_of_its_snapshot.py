"""S2: if the exporting machine is cut off for a while, `export.json` and the command name a time long before that of the snapshot.

The export "as of" that time has orders that were placed many seconds later, and by reading up to two minutes. A job that goes on from that time
counts them twice.

Promises: D77, and docs/export.md ("`export.json` has the time of the snapshot").
Cause: `export` in crates/operate/extract/src/export.rs reads the clock before `plan`, whose `persist` retries the snapshot for two minutes.
A backup's `mark` reads the clock in each try.
Seen 2 of 2. Control: with CONTROL=1 nothing is cut.
"""
# Slow set: takes long.
from _namespaces import fleet
from rig import *

DATA = "journal = 1, sequencer = 1, storage = 1"

with fleet(f"gateway = 1, {DATA}", *[f"checker = 1, router = 1, {DATA}"] * 2, "gateway = 1") as f:
    one, own, others = Session(f.urls[0]), f.hosts[3], f.hosts[:3]
    one.must("CREATE TABLE orders (id serial PRIMARY KEY, placed timestamptz DEFAULT now())")
    if not os.environ.get("CONTROL"):
        f.drop([own], others)
        f.drop(others, [own])
    export = subprocess.Popen(["nsenter", f"--net=/run/netns/{own}", BINARY, "export", "--dir", f.folder / own, "--to", f.folder / "export"])
    began = time.monotonic()
    while export.poll() is None:
        one("INSERT INTO orders DEFAULT VALUES")
        time.sleep(0.1)
        if began and time.monotonic() > began + 20:
            f.heal()
            began = None
    if export.returncode == 0:
        summary = json.loads((f.folder / "export/export.json").read_text())
        begun = one("SELECT count(*) FROM orders WHERE placed <= %s::timestamptz + interval '3 s'", [summary["time"]])
        expect(max(0, summary["rows"]["public/orders"] - begun), 0, what="exported orders that were placed over 3 s after the export's time")
