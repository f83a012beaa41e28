"""S4: While rows are refused for full disks, `SET n = n + 1` on wide rows is still taken, until all three stores die for lack of room. Then no table can be read.

Promise: docs/runbook.md (Disks): "a commit that inserts or updates rows there gets 40001 ... Reads, `DELETE`, `TRUNCATE` and `DROP` go on". D9, D108.
Cause: `ensure_room` (crates/commit/transaction/src/commit.rs) lets deltas pass, but storage writes the whole row again for each.
The updates here rewrite under 20 MB a second, and begin long after the refusal has. It holds if another table can be read all along.
Seen 2 of 2 times, and the stores died in two earlier variants too. With CONTROL=1 the updates have `RETURNING n`, so they are no deltas. This needs `unshare`.
"""
# Slow set: takes long, takes gigabytes.
from rig import *
from _machines import answer_at
from _stores import *

with_mounts_of_its_own()

with stores_on_disks(800) as f:
    session = Session(f[0].url)
    session.must("CREATE TABLE orders AS SELECT 1 AS id", "CREATE TABLE files (id serial PRIMARY KEY, n integer DEFAULT 0, body bytea)")
    last_success = time.monotonic()
    while time.monotonic() - last_success < 10:
        if session("INSERT INTO files (body) SELECT unnest(%b)", [[os.urandom(50_000) for _ in range(20)]]) == 20:
            last_success = time.monotonic()
        time.sleep(0.03)
    assert "are full" in session.complaint and not any(deaths_for_lack_of_room(f)), session.complaint

    ids, updated = [id for id, in session.rows("SELECT id FROM files ORDER BY id")], 0
    ending = " RETURNING n" * bool(os.environ.get("CONTROL"))
    failed, deadline = [], time.monotonic() + 90
    for first in [*range(0, len(ids), 100)] * 2:
        updated += 100 * isinstance(session(f"UPDATE files SET n = n + 1 WHERE id = ANY (%s){ending}", [ids[first:first + 100]]), int)
        if answer_at(f[0].url, "SELECT id FROM orders") != 1:
            failed.append(time.monotonic())
        if time.monotonic() > deadline:
            break
        time.sleep(0.25)
    deaths = deaths_for_lack_of_room(f)
    print(f"{updated} updates of {len(ids)} rows were taken while the disks were full. Deaths of each store: {deaths}")
    if failed and all(deaths):
        raise Bug(f"all stores ran out of room, and {len(failed)} reads of another table failed within {failed[-1] - failed[0]:.0f} s")
