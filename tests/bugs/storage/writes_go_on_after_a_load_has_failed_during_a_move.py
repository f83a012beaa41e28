"""S4: A load that fails for a duplicate key, just after its range has moved to three other stores, stops the writes of the cluster's other tables for good.

Here the load's gateway is paused for about 7 s, while `scale --file` exchanges the three storage machines. The load then ends with 23505, as it should. From then on,
writes to other tables fail with 40001, "the cluster is overloaded", after 8 s each. `status` says that all three stores are catching up, and that never ends. It was
still so after eleven minutes, and after a restart of every machine.
The pause only makes sure that the move falls between the sending of the files and their attachment. a_slot_outlasts_a_move_of_ranges_during_a_load gets there without one.

Promises: D9 and D404 (the cluster is healthy again within 90 s, with no operator), D41 and D569 (what a failed load staged is deleted).

Cause (read, and borne out by the stores' logs): the load's first sixteen files went to the old replicas, so all three new ones log "a file has not come", and stop
holding those keys. No replica is then whole, and the sequencer throttles the range until something else is attached there. For a failed load that is left to
`mend_lost_files` in crates/sql/ddl/src/abandoned.rs, which looks just once, in the commit that removes the lease. `Database::lost_among`
(crates/commit/transaction/src/files.rs) asks the stores with `Epoch(0)`. They are still waiting for the flush that precedes the attachment, so they say that they hold the keys.
Nothing is mended, the lease goes, and nobody ever looks again. `lost_among` also takes silence for "nothing is lost".

Suggested fix: ask as of the reclaiming transaction's snapshot, and keep the lease unless the stores have answered. Better still, let the emptying of a table
make its keys held again, since every replica then knows that they have no rows.

It showed in 3 of 3 runs. One try without the pause held. 0.4.1 sends no files.
The control: with CONTROL=1 the load has no duplicate, and meets the same pause and move. It holds.
"""
# Slow set: takes long, takes gigabytes, depends on a race.
from rig import *
from _new_stores import *

# All rows are of one site, and so of one bucket, which has files of 32 MiB. The duplicate is met early in the seventeenth, just after the first sixteen are attached.
ROWS, DUPLICATE = 540_000, 0 if os.environ.get("CONTROL") else 533_000
PATIENCE = int(os.environ.get("PATIENCE", 100))

with six_machines() as f:
    loader, session = Session(f[0].url), Session(f[0].url)
    session.must("CREATE TABLE visits (site int, id int, detail text, PRIMARY KEY (site, id))", "CREATE TABLE sales (id int PRIMARY KEY)")
    gateway = f.processes("gateway")[0]["pid"]
    load = meanwhile(loader, f"INSERT INTO visits SELECT 1, CASE id WHEN 0 THEN {DUPLICATE} ELSE id END, repeat(md5(id::text), 31) FROM generate_series(0, {ROWS}) id")
    await_first_files(f, load, 2)
    send(signal.SIGSTOP, gateway)
    exchange_stores(f)
    send(signal.SIGCONT, gateway)
    assert load.result(300) == ("23505" if DUPLICATE else ROWS + 1), loader.complaint
    time.sleep(5)
    assert stores_that_lacked_a_file(f) == 3, "the move did not fall between the sending of a file and its attachment"
    began = time.monotonic()
    while (answer := session("INSERT INTO sales SELECT generate_series(1, 1000) ON CONFLICT DO NOTHING")) not in (0, 1000):
        if time.monotonic() - began > PATIENCE:
            print(f[0].do("status").stdout)
            raise Bug(f"{PATIENCE} s after a failed load and a `scale`, an insert into another table still gets {answer}: {session.complaint}")
    expect(f.healthy(90), True, what="whether the cluster is healthy")
