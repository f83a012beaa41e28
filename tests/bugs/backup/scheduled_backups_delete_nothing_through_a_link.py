"""S1: `backup --keep` follows a symbolic link inside the backup that it deletes, and so empties every backup that it was to keep.

Promise: D414, "`backup --keep` deletes old backups only once the new one is whole, and deletes nothing else".

After each run, a script here points `latest` at the new backup by `ln -sf NEW latest`. Without `-n`, that puts each link after the
first *inside* the first backup. `rm -r` of that folder would be harmless. But when its turn comes, the command deletes all files
of the later backups through those links, names only the oldest as deleted, and ends with 0.

Cause (read, and shown by the control): `delete` in crates/operate/backup/src/series.rs clears each of `store.folders()`.
object_store's LocalFileSystem lists with `follow_links(true)`, so a link to any directory counts as a folder, and whatever is
behind it is deleted.

Fix: for a local archive, delete the manifest, and then use only `remove_dir_all`, which follows no link.

Showed in 3 of 3 runs. 0.4.1 has no `--keep`. CONTROL=1 says `ln -sfn`.
"""
# Expected to fail until its bug is fixed.
from rig import *

KEEP = 3

with cluster(gateways=1) as c, scratch() as folder:
    def run():
        before = set(folder.glob("2*"))
        time.sleep(1)
        outcome = c.do("backup", "--to", folder, "--keep", KEEP)
        print(outcome.returncode, outcome.stdout, outcome.stderr, end="")
        [new] = set(folder.glob("2*")) - before
        subprocess.run(["ln", "-sfn" if os.environ.get("CONTROL") else "-sf", new, folder / "latest"], check=True)
        return new

    def is_whole(backup):
        return ledgerline("restore", "--check", "--from", backup).returncode == 0

    Session(c.url).must("CREATE TABLE orders AS SELECT generate_series(1, 1000) AS id")
    backups = [run() for _ in range(KEEP)]
    assert all(map(is_whole, backups)), "a backup was never whole"
    backups.append(run())
    expect_all(*[(f"whether {it.name} can be restored, with {sum(1 for file in it.rglob('*') if file.is_file())} files left", is_whole(it), True)
                 for it in backups[-KEEP:]])
