"""S5: A machine whose disk is full never deletes the replicas that the cluster has rebuilt elsewhere, so it stays full, and restarts them for ever.

docs/promises.md says that a replica with a full disk comes back with no operator, and docs/placement.md that it "drops what has moved". If `run` is restarted there, it exits at once.

Cause: `Supervisor::review` (crates/operate/ledgerline/src/supervisor.rs) must write the new topology before it retires anything, and `Supervisor::new` must write `running.json`.
Fix: retire and delete first, which is safe since the topology is committed, or keep a small reserve file for those two. This needs `unshare`.
"""
# Slow set: takes long.
from rig import *
from _machines import *

if not os.environ.get("OWN_MOUNTS"):
    words = ["unshare", *["--map-root-user"] * (os.geteuid() != 0), "--mount", sys.executable, *sys.argv]
    os.execvpe("unshare", words, os.environ | {"OWN_MOUNTS": "1"})

with scratch() as folder:
    f = Fleet(folder, [THREE[0], THREE[1], "journal = 1, sequencer = 1, storage = 1", "checker = 1, router = 1"], ())
    small = f[2].folder
    small.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=60m", "none", small], check=True)
    try:
        f.create()
        assert f.healthy(30)
        session = Session(f[0].url)
        session.must("CREATE TABLE t (id integer PRIMARY KEY, blob bytea)")
        for id in range(400):
            session("INSERT INTO t VALUES (%s, %s)", (id, os.urandom(250_000)))
        end = time.monotonic() + 150
        while time.monotonic() < end:
            time.sleep(5)
            # Something else on the machine, such as a log, takes whatever is left.
            with contextlib.suppress(OSError), open(small / "ballast", "ab", buffering=0) as ballast:
                while ballast.write(bytes(4096)):
                    pass
            living = {f"{it['role']}-{it['node']}" for it in f.processes()}
            if moved := [it for it in small.glob("*-*") if it.name not in living]:
                break
        time.sleep(15)
        expect([it.name for it in moved if it.exists()], [], what="the directories of nodes that left the cluster 15 s ago")
    finally:
        for machine in f.machines:
            machine.kill()
        subprocess.run(["umount", "--lazy", small])
