"""S4: `demote` stops all commits and then waits for ever, if the backup's slot is already lost, so that `--follow` can never catch up.

`pg_replication_slots` says `lost` beforehand. The command says only that it is waiting for `backup --follow`, which fails at once.

Promises: D357, D76 ("no commit waits for a consumer or a backup").
Cause: `demote` in crates/operate/backup/src/standby.rs asks only whether the slot exists.
Seen 3 of 3. Control: with CONTROL=1 the slot has room for the same changes.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long.
from _follow import following
from rig import *

is_control = bool(os.environ.get("CONTROL"))

with cluster(gateways=1, slot_disk=None if is_control else 1) as c, scratch() as folder:
    session, archive = Session(c.url), folder / "backup"
    session.must("CREATE TABLE scans (body bytea)")
    with following(c, archive):
        pass
    for _ in range(60 if is_control else 900):
        session("INSERT INTO scans VALUES (%b)", [os.urandom(50_000)])
        if is_lost := session("SELECT wal_status FROM pg_replication_slots") == "lost":
            break
        time.sleep(0.1)
    assert is_lost != is_control
    follower = subprocess.Popen([BINARY, "backup", "--follow", "--dir", c.folder, "--to", archive])
    try:
        if c.do("demote", "--to", archive, timeout=25).returncode != 0:
            expect(session("INSERT INTO scans VALUES (NULL)"), 1, what="a write after `demote` has failed")
    except subprocess.TimeoutExpired:
        raise Bug(f"`demote` is still waiting after 25 s, and a write gets {session('INSERT INTO scans VALUES (NULL)')}")
    finally:
        follower.kill()
