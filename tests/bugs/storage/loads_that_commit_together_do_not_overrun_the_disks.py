"""S4: Four `COPY`s of 150 MB that end together overrun disks that have 300 MB free. All stores die again and again, and reads of another table fail.

Promise: docs/runbook.md (Disks): rows are refused, and "reads, `DELETE`, `TRUNCATE` and `DROP` go on". D9, D108.
Cause: `ensure_room` (crates/commit/transaction/src/commit.rs) asks only whether a disk is full already. It weighs neither the commit
nor those under way against the room, so more than the whole reserve can commit before placement hears of any of it.
`DROP TABLE` mostly ends it. Once, when all four had committed onto empty disks of 500 MB, the stores still died 100 s after the drop.
It holds if another table can be read all along. The stores of 0.4.0 die too. The fix's journal page admits such a remainder, but no test or known issue does.
Seen 2 of 3 times: it takes three loads that commit. With CONTROL=1 the same loads run ten seconds apart, and the later ones are refused. This needs `unshare`.
"""
# Slow set: takes long, takes gigabytes, depends on a race.
from rig import *
from _machines import answer_at
from _stores import *

with_mounts_of_its_own()

with stores_on_disks(500) as f:
    Session(f[0].url).must("CREATE TABLE orders AS SELECT 1 AS id", "CREATE TABLE files (id serial PRIMARY KEY, body bytea)")
    filler = Session(f[0].url)
    for _ in range(200):
        assert filler("INSERT INTO files (body) SELECT unnest(%b)", [[os.urandom(50_000) for _ in range(20)]]) == 20, filler.complaint
        time.sleep(0.03)
    time.sleep(5)
    together = threading.Barrier(1 if os.environ.get("CONTROL") else 4)

    def load(number):
        time.sleep(10 * number * bool(os.environ.get("CONTROL")))
        session = Session(f[0].url)
        try:
            with session.connection.cursor().copy("COPY files (body) FROM STDIN (FORMAT binary)") as copy:
                for _ in range(3000):
                    copy.write_row([os.urandom(50_000)])
                together.wait(120)
        except psycopg.Error as error:
            return error.sqlstate
        return "committed"

    print([it.result() for it in [meanwhile(load, number) for number in range(4)]])
    failed, deadline = [], time.monotonic() + 45
    while time.monotonic() < deadline:
        if answer_at(f[0].url, "SELECT id FROM orders") != 1:
            failed.append(time.monotonic())
        time.sleep(0.5)
    deaths = deaths_for_lack_of_room(f)
    print(f"deaths of each store: {deaths}, failed reads: {len(failed)}")
    if failed and all(deaths):
        raise Bug(f"all stores ran out of room, and {len(failed)} reads of another table failed within {failed[-1] - failed[0]:.0f} s")
