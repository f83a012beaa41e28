"""S4: One COPY that does not fit on the disks fails, as it should, and the whole cluster then refuses every insert and update for ten minutes, with nothing to delete.

The stores have disks of 400 MB, with 130 MB of room above their reserve, and an empty database. The load's first files take that room, and it fails with 40001 before any is
attached. The files stay in each store's `rows.kept`, where no statement reaches them. `status` says that "rows are refused, because the disks are full". Writes resumed after 595 s.
One attachment has up to sixteen files of 32 MiB, so this needs stores with under 512 MB of room. Loads that are cancelled, or meet a duplicate key, leave such files too, and those add up.

Promises: D41 and D569 (what a failed load staged is deleted), D215 and docs/runbook.md, "Disks" (writes resume once the room is freed, which a `DELETE` or `DROP` can bring about).

Cause (read, and borne out by the folder's size): `Builder::attach_wave` (crates/sql/ddl/src/stage/files.rs) just forgets the files that it has sent when it fails, and the
reclaiming of the lease does not know them. `Arrivals::tick` (crates/commit/storage/src/arrivals.rs) keeps a file that is not attached for `LIFETIME`, which is 600 s,
however full the disk is, and `Arrivals::load` begins that time anew at a restart. Old versions, holds and the row log all give way on a full disk, and these files do not.

Suggested fix: let a builder, or the reclaiming of its lease, tell the stores to drop its files. A store could also drop the waiting files of a storage that is emptied.

It showed in 4 of 4 runs. On 0.4.1, writes resume within 5 s.
The control: with CONTROL=1 the load's first row is longer than 512 KiB, so it goes as plain rows. It fills the disks and fails too, and writes resume.
"""
# Slow set: takes long, takes gigabytes.
from rig import *
from _stores import MB, stores_on_disks, with_mounts_of_its_own

PATIENCE = int(os.environ.get("PATIENCE", 180))
with_mounts_of_its_own()

with stores_on_disks(400) as f:
    session = Session(f[0].url)
    session.must("CREATE TABLE visits (site int, id int, detail bytea, PRIMARY KEY (site, id))", "CREATE TABLE sales (id int PRIMARY KEY)")
    try:
        with session.connection.cursor().copy("COPY visits FROM STDIN") as copy:
            if os.environ.get("CONTROL"):
                copy.write(f"1\t-1\t\\\\x{os.urandom(600_000).hex()}\n")
            for first in range(0, 300_000, 1000):
                copy.write("".join(f"1\t{key}\t\\\\x{os.urandom(1000).hex()}\n" for key in range(first, first + 1000)))
        raise RuntimeError("the load has fitted")
    except psycopg.Error as error:
        assert "full" in str(error), error
    began = time.monotonic()
    time.sleep(5)
    while session("INSERT INTO sales VALUES (1)") != 1:
        if time.monotonic() - began > PATIENCE:
            kept = [sum(it.stat().st_size for it in machine.folder.glob("storage-*/rows.kept/*")) // MB for machine in f.machines[3:]]
            raise Bug(f"{PATIENCE} s after a load has failed, the stores keep {kept} MB of its files, and an insert into an empty database gets: {session.complaint}")
        time.sleep(1)
    print(f"writes resumed after {time.monotonic() - began:.0f} s")
