"""S1: No acknowledged commit may be lost, and no refused one appear, when the disks of all three replicas of storage, of a journal or of the sequencer fill up.

This has not been seen to fail. The fault tests fill only one machine's disk at a time. This needs `unshare`.
"""
# Slow set: takes long.
from rig import *
from _machines import *

if not os.environ.get("OWN_MOUNTS"):
    words = ["unshare", *["--map-root-user"] * (os.geteuid() != 0), "--mount", sys.executable, *sys.argv]
    os.execvpe("unshare", words, os.environ | {"OWN_MOUNTS": "1"})

WITH_DISKS = ["storage = 1", "journal = 1", "sequencer = 1"]

with scratch() as folder:
    f = Fleet(folder, ["gateway = 1, checker = 1, router = 1", "checker = 1, router = 1", *WITH_DISKS * 3], ())
    for machine in f.machines:
        machine.folder.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "none", machine.folder], check=True)
    try:
        f.create()
        assert f.healthy(30)
        session, answers = Session(f[0].url), []
        session.must("CREATE TABLE t (id integer PRIMARY KEY, blob bytea)")

        def insert(size):
            answers.append(session("INSERT INTO t VALUES (%s, %s)", (len(answers), os.urandom(size))))
            return answers[-1]

        for roles, size in zip(WITH_DISKS, (50_000, 50_000, 10)):
            ballasts = [it.folder / "ballast" for it in f.machines if it.roles == roles]
            for path in ballasts:
                with contextlib.suppress(OSError), open(path, "ab", buffering=0) as ballast:
                    while ballast.write(bytes(65536)):
                        pass
            end = time.monotonic() + 90
            while insert(size) == 1:
                assert time.monotonic() < end, f"full disks do not stop {roles}"
            insert(size)
            for path in ballasts:
                path.unlink()
            expect((f.healthy(), insert(size)), (True, 1), what=f"health and a commit, once {roles} has room again")
        stored = {id for (id,) in session.rows("SELECT id FROM t")}
        expect([id for id, answer in enumerate(answers) if answer != "40003" and (answer == 1) != (id in stored)], [], what="rows that belie their answers")
        expect(f.any().do("verify").returncode, 0, what="the exit status of verify")
    finally:
        for machine in f.machines:
            machine.kill()
            subprocess.run(["umount", "--lazy", machine.folder])
