"""S1: `backup --keep 1` takes a half-deleted backup for an interrupted one, calls it whole, and deletes the only good one. It ends with 0.

Promise: D414, "`backup --keep` deletes old backups only once the new one is whole". docs/promises.md assumes nothing about clocks.

It takes two ordinary faults. The clock has gone back, so an old backup has the latest name. And the run that deletes that backup
is killed, or its store fails. The next run finds the last folder without a manifest, and "finishes" it. Its outcome still says
that it was whole, and each bucket whose index is left counts as copied, though its rows are gone.

Cause (read, and shown by the control): `delete` in crates/operate/backup/src/series.rs removes the manifest first and the outcome
last, and rows before or among their indexes. `Series::next` cannot tell that from an interrupted copy, `choose_beginning` and
`copy_bucket` in take.rs trust the outcome and the indexes, and `put_manifest` looks at no file of rows.

Fix: mark a backup as being deleted before anything else goes, and never resume such a one. Before trimming, check that every part
of a resumed backup is there.

Showed in 3 of 3 runs, and once with a mock of S3 that refused some deletions. 0.4.1 has no `--keep`. CONTROL=1 kills nothing.
"""
# Expected to fail until its bug is fixed.
# Slow set: depends on a race.
from rig import *

with cluster(gateways=1) as c, scratch() as folder:
    def files(backup):
        return sum(len(names) for _, _, names in os.walk(backup))

    def interrupt_deletion(backup):
        """Lets a run go on in short steps, and kills it once a quarter of that backup has gone."""
        most = files(backup) * 3 // 4
        run = subprocess.Popen([BINARY, "backup", "--dir", c.folder, "--to", folder, "--keep", "1"], stdout=subprocess.DEVNULL)
        while run.poll() is None and (backup / "manifest.json").exists():
            time.sleep(0.0002)
        while run.poll() is None and not os.environ.get("CONTROL"):
            run.send_signal(signal.SIGSTOP)
            if files(backup) <= most:
                run.kill()
                break
            run.send_signal(signal.SIGCONT)
            time.sleep(0.0005)
        run.wait()
        return os.environ.get("CONTROL") or files(backup) > 50

    def whole():
        return [it.name for it in folder.iterdir() if ledgerline("restore", "--check", "--from", it).returncode == 0]

    Session(c.url).must("CREATE TABLE orders AS SELECT generate_series(1, 1000) AS id")
    for attempt in range(5):
        subprocess.run(["find", folder, "-mindepth", "1", "-delete"], check=True)
        c.do("backup", "--to", folder, "--keep", 1).check_returncode()
        # As if the clock had been ahead then.
        if interrupt_deletion(next(folder.iterdir()).rename(folder / "2999-01-01T000000Z")):
            break
    else:
        raise RuntimeError("no run was killed in the middle of its deletion")
    assert len(whole()) == 1, "the killed run has left no good backup"

    time.sleep(1)
    last = c.do("backup", "--to", folder, "--keep", 1)
    print(f"{last.stdout}{last.stderr}It ended with {last.returncode}.")
    expect(len(whole()) >= 1, True, what=f"whether any of {sorted(os.listdir(folder))} can be restored")
