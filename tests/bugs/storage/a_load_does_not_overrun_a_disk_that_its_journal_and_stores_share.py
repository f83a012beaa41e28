"""S4: one INSERT of 190 MB is taken although the disks have 50 MB of room, if each has several stores and a journal. Processes then die on every machine, and other tables cannot be read.

That is the layout which `plan` gives to large machines, and which `up` always has. With six stores on a disk there were 140 deaths, and 26 failed reads
within 85 s. With four there were 80 deaths. Even with one store beside the journal, a load that just fits the room ran the disks out of space for a moment.
No commit was seen to be lost.

Promise: docs/runbook.md (Disks: "A commit of over 256 KiB gets the same error sooner, if its uncompressed rows exceed the room", and reads go on). D9, D108.
placement.md admits that processes which share a disk each count on all its free space, as a limit of placement.
Cause: `Survey` (crates/commit/transaction/src/commit) holds each store's share alone against the disk's whole room, and leaves out the journal's copy.
One reserve of 256 MiB must also do for the history and the compactions of all the stores.
Seen 3 of 3 times. 0.4.0 refuses no write at all (K19). With CONTROL=1 the same rows come in 19 statements. This needs `unshare`.
"""
# Slow set: takes long, takes gigabytes.
import shutil

from rig import *
from _machines import THREE, Fleet, answer_at
from _stores import *

with_mounts_of_its_own()
FREE_MB, PIECES = 305, 19 if os.environ.get("CONTROL") else 1

with scratch() as folder:
    f = Fleet(folder, [roles.replace("storage = 1", "storage = 6") for roles in THREE], ["--gateway-cache=0"])
    try:
        for machine in f.machines:
            machine.folder.mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=450m", "none", machine.folder], check=True)
        f.create()
        assert f.healthy(30)
        session = Session(f[0].url)
        session.must("CREATE TABLE orders AS SELECT generate_series(1, 100) AS id", "CREATE TABLE samples (body bytea)",
                     "CREATE TABLE files (id serial PRIMARY KEY, body bytea)")
        for _ in range(10):
            assert session("INSERT INTO samples SELECT unnest(%b)", [[os.urandom(5000) for _ in range(200)]]) == 200
        for machine in f.machines:
            (machine.folder / "earlier data").write_bytes(bytes(shutil.disk_usage(machine.folder).free - FREE_MB * MB))
        time.sleep(6)
        assert f.healthy(10)

        load = f"INSERT INTO files (body) SELECT body FROM generate_series(1, {19 // PIECES}) g, LATERAL (SELECT body FROM samples WHERE g > 0 OFFSET 0) s"
        for _ in range(PIECES):
            print("the load gave", session(load))
            time.sleep(2)
        failed, deadline = [], time.monotonic() + 100
        while time.monotonic() < deadline:
            if answer_at(f[0].url, "SELECT count(*) FROM orders") != 100:
                failed.append(time.monotonic())
            time.sleep(1)
        deaths = [it.log.read_text().count("restarting a process") for it in f.machines]
        print(f"deaths on each machine: {deaths}, free MB: {[shutil.disk_usage(it.folder).free // MB for it in f.machines]}, failed reads: {len(failed)}")
        print("DROP TABLE gives", answer_at(f[0].url, "DROP TABLE files"))
        if all(deaths) and all("No space left" in it.log.read_text() for it in f.machines):
            raise Bug(f"processes died for lack of room on every machine, and {len(failed)} reads of another table failed"
                      + (f" within {failed[-1] - failed[0]:.0f} s" if failed else ""))
    finally:
        for machine in f.machines:
            machine.kill()
        subprocess.run(["umount", "--lazy", *[it.folder for it in f.machines]])
