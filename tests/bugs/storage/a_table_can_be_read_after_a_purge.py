"""S4: After some millions of a tenant's rows have been deleted in ordinary batches, the row that is left cannot be scanned. Every try gets 40001 for minutes, on an idle and healthy cluster.

Promise: D36 (with no fault and no overload, a single statement needs no retry), and B5.
Cause: with `Effort::Any`, `RocksSnapshot::read_with` (crates/commit/storage/src/engine/rocks.rs) sets no bound on the deleted keys that one step passes over, and
`Cursor::advance` (scan.rs) can end a page only at a row that it has seen. So the first page takes longer than a read's 2 s, and each retry begins again at the start. With 8 million rows a try took 2 to 2.9 s of processor time.
Compaction cannot help while the snapshots of the last five minutes keep the rows.
Seen 2 of 2 times. With CONTROL=1 the rows are not deleted, and all of them are counted.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long, judges a time.
from rig import *

ROWS, BATCH, WORKERS = 12_000_000, 100_000, 4

with cluster(gateways=1, journals=1, checkers=1, storage_memory=256) as c:
    session = Session(c.url)
    session.must("CREATE TABLE events (tenant integer, id integer, PRIMARY KEY (tenant, id))", f"INSERT INTO events VALUES (1, {ROWS})")

    def in_batches(statement):
        def work(first):
            Session(c.url).must(*[statement.format(start, start + BATCH - 1) for start in range(first, ROWS, WORKERS * BATCH)])
        for worker in [meanwhile(work, number * BATCH) for number in range(WORKERS)]:
            worker.result()

    in_batches("INSERT INTO events SELECT 1, generate_series({}, {})")
    if not os.environ.get("CONTROL"):
        in_batches("DELETE FROM events WHERE tenant = 1 AND id BETWEEN {} AND {}")
    time.sleep(10)
    assert c.healthy()

    answers = []
    for _ in range(4):
        answers.append(session("SELECT count(*) FROM events"))
        time.sleep(8 * (answers[-1] == "40001"))
    expect(answers, [ROWS + 1 if os.environ.get("CONTROL") else 1] * 4, what="four counts of the table")
