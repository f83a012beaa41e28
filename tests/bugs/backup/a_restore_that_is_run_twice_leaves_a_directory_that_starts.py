"""S5: A directory whose restore has loaded its last row can be left so that `up` refuses it as unfinished, and `restore` refuses to resume
it because "the cluster already holds data". No documented command gets it going, so the whole restore has to be repeated.

Here the command is started twice, and the second is slower to check the backup. A kill between the last commit and the removal of the
directory's mark leaves the same state (2 of 2, with the command stepped there by SIGSTOP).

Promise: D72 (the same command resumes an interrupted restore).
Cause: `load_new_cluster` in crates/operate/ledgerline/src/backups.rs writes the mark without asking again whether the directory is new,
and `close_cluster` in crates/operate/backup/src/restore.rs cannot tell this backup's finished restore from other data.
Seen: 3 of 3.
Control: with CONTROL=1 the second command starts only after the first has ended.
"""
# Expected to fail until its bug is fixed.
import os
import signal
import subprocess

from rig import BINARY, Cluster, Session, cluster, expect, ledgerline, send


def has_begun_to_read(pid, folder):
    try:
        return any(str(folder) in os.readlink(entry) for entry in os.scandir(f"/proc/{pid}/fd"))
    except FileNotFoundError:
        return False


with cluster() as c:
    archive, target = c.folder.parent / "archive", c.folder.parent / "restored"
    Session(c.url).must("CREATE TABLE orders AS SELECT n, md5(n::text) FROM generate_series(1, 50000) n")
    c.do("backup", "--to", archive).check_returncode()
    words = ["restore", "--dir", target, "--from", archive]
    if os.environ.get("CONTROL"):
        ledgerline(*words).check_returncode()
    else:
        slower = subprocess.Popen([BINARY, *words])
        while not has_begun_to_read(slower.pid, archive):
            assert slower.poll() is None
        send(signal.SIGSTOP, slower.pid)
        print(ledgerline(*words).stdout.strip())
        send(signal.SIGCONT, slower.pid)
        slower.wait(120)
    print("run again:", ledgerline(*words).stderr.strip())
    try:
        with Cluster(target, gateways=None, journals=None, subscribers=None, checkers=None) as restored:
            outcome = Session(restored.url)("SELECT count(*) FROM orders")
    except RuntimeError as refusal:
        outcome = str(refusal)
    expect(outcome, 50000, what="the restored orders")
