"""S5: a restore that is killed while it formats its new directory cannot be resumed, although docs/backup.md says that the same command resumes it.

journal/restoring-to-a-moment.md admits it. crates/operate/ledgerline/src/backups.rs, `load_new_cluster`, calls `ensure_unused` on a directory that has its own mark of an unfinished restore.
Fix: if that mark is there and the topology is not, empty the directory and begin again.
"""
# Slow set: depends on a race.
from rig import *

with cluster() as c, scratch() as folder:
    Session(c.url).must("CREATE TABLE t AS SELECT 1 AS id")
    assert c.do("backup", "--to", folder / "backup").returncode == 0
    for n in range(3):
        words = ["restore", "--dir", folder / f"new{n}", "--from", folder / "backup"]
        first = subprocess.Popen([BINARY, *words], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, start_new_session=True)
        while not glob.glob(f"{folder}/new{n}/journal-*"):
            assert first.poll() is None
        os.killpg(first.pid, signal.SIGKILL)
        first.wait()
        again = ledgerline(*words)
        expect(again.returncode, 0, what=f"the same command ({again.stderr.strip()})")
