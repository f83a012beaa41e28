"""S4: With a limit of 1,024 open files, the fourth load of 800,000 narrow rows (10 MB of text) gets 40001, and the fifth makes all three stores die of "Too many open files", again and again: 23 deaths in one run.

Each load through files adds 258 open files to every store, whatever its size, and they stay. By that count, a limit of 4,096 would last for 15 loads, and one of 65,536 for about 250.
No document names a least limit for storage, and no process warns at its start. docs/runbook.md presents a low limit as supported: it only lowers `--max-connections`.
There is no fault. The cluster was healthy again within a minute of the failed load, and the confirmed tables were whole.

Promise: D304 (a load may be of any size), D101 (what passes a limit is refused), and docs/limits.md (one client cannot stop the others).

Cause: the live store is opened with RocksDB's default of no bound on open files. Only engine/rocks/saved.rs and unlisted.rs (crates/commit/storage/src) call
`set_max_open_files`. `survey` in engine/rocks/batch.rs keeps flushes to a quarter of the limit, but attachments (store/attach.rs) do not look at it. Shown by counting
/proc/PID/fd: 290, 548, 805 and 1,017 after each load. The rest was read. journal/loads-through-files.md expects it only after "thousands of loads".
Fix: give the live store a `max_open_files` of about half the limit. Merge small attached files when a store is idle.

Seen 2 of 2 with five loads or more. 0.4.1 has no loads through files. It holds with CONTROL=1, which leaves the limit as it is.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long.
import rig
from rig import *

LOADS, ROWS = 6, 800_000
FLAGS = dict(gateways=1, journals=1, checkers=1)

with scratch() as folder:
    if not os.environ.get("CONTROL"):
        rig.BINARY = folder / "with-few-files"
        rig.BINARY.write_text(f'#!/bin/sh\nulimit -n 1024 && exec "{BINARY}" "$@"\n')
        rig.BINARY.chmod(0o755)
    with Cluster(folder / "cluster", **FLAGS) as c:
        loader, stores, loaded = Session(c.url), c.pids("storage"), []
        loader.must("SET statement_priority = foreground", "CREATE TABLE seats (id int PRIMARY KEY)")
        for n in range(LOADS):
            answer = loader(f"CREATE TABLE day{n} AS SELECT n AS id, n AS amount FROM generate_series(1, {ROWS}) n")
            print(f"load {n + 1}: {answer}; open files of the stores: {[len(glob.glob(f'/proc/{pid}/fd/*')) for pid in stores]}", flush=True)
            loaded += [n] * (answer == ROWS)
            if "stopping: storage failed" in c.log.read_text():
                break
        assert loaded, "not even one load went in"
        is_healthy = c.healthy(60)
        deaths = c.log.read_text().count("stopping: storage failed")
        sold = Session(c.url)("INSERT INTO seats VALUES (1)") if is_healthy else "not tried"
        print(f"{deaths} deaths of stores; healthy within a minute: {is_healthy}", flush=True)

    rig.BINARY = BINARY
    with Cluster(folder / "cluster", **FLAGS) as c:
        c.healthy()
        counts = [Session(c.url)(f"SELECT count(*) FROM day{n}") for n in loaded]
        print("rows after a start with the usual limit:", counts)

expect_all(("the rows of the confirmed loads", counts, [ROWS] * len(loaded)), ("deaths of stores", deaths, 0),
           ("loads that went in", len(loaded), LOADS), ("the cluster is healthy", is_healthy, True), ("a later insert", sold, 1))
