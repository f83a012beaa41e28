"""S5: An interrupted backup neither goes on nor starts over after a rolling restart of the cold machines. The cluster is healthy.

The same command stands still for two minutes, and fails with "timed out waiting for storage". From the snapshot's fifth minute on it
fails at once with "snapshot too old", and still says that the same command resumes it. It starts over only after six minutes.

Promise: D72 and D600, and docs/backup.md: if "the cluster has dropped its snapshot", "the same command says so, and starts over".

Cause (read, and shown by the control): `is_readable` in crates/operate/backup/src/take.rs asks only for the first key of each bucket.
That is the catalog's, which is always on the hot machines. So the snapshot passes for whole although the cold ones have lost it.

Fix: ask for a key in each range, and start afresh when the copy itself meets a lost snapshot.

Showed in 3 of 3 runs. 0.4.1 has no tiers. CONTROL=1 makes no machine cold. TRIES says how often the command is repeated.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long.
from _machines import *

TRIES = int(os.environ.get("TRIES", 1))

with scratch() as folder:
    f, archive = Fleet(folder, [*THREE, *["storage = 1"] * 3], ()), folder / "archive"
    cold = f.machines[3:]
    for machine in [] if os.environ.get("CONTROL") else cold:
        f.file.write_text(f.file.read_text().replace(f'host = "{machine.host}",', f'host = "{machine.host}", tier = "cold",'))
    try:
        f.create()
        assert f.healthy()
        one = Session(f[0].url)
        one.must("CREATE TABLE seats AS SELECT n AS id, 0 AS sold FROM generate_series(1, 20000) n")
        time.sleep(20)
        backup = subprocess.Popen([BINARY, "backup", "--dir", f[0].folder, "--to", archive, "--threads=1"])
        while len(list(archive.glob("*/*.index"))) < 20:
            assert backup.poll() is None, "the backup has ended too soon"
        backup.kill()
        backup.wait()
        assert not (archive / "manifest.json").exists()
        began = time.monotonic()
        one.must("CREATE TABLE orders AS SELECT generate_series(1, 20000) AS id")
        # By then each store has flushed.
        time.sleep(26)
        for machine in cold:
            machine.run.terminate()
            machine.run.wait(30)
            machine.start()
            time.sleep(2)
            assert f.healthy()
        for _ in range(TRIES):
            again = f[0].do("backup", "--to", archive)
            print(f"after {time.monotonic() - began:.0f} s: {(again.stderr + again.stdout).strip()}")
            if again.returncode == 0:
                break
            time.sleep(5)
        expect(again.returncode, 0, what="the exit status of the same command")
    finally:
        for machine in f.machines:
            machine.kill()
