"""S1: If a cluster is put back to a cold copy and its `backup --follow` starts again, the backup joins two histories in silence. A restore lacks acknowledged commits, has undone ones, and breaks a unique key (K7).

The copy is of the whole stopped cluster, which the runbook says fits together. So no alarm is raised, and nothing leads to its step "Begin a new backup".
Promise: D71 (a restored continuous backup is one snapshot, with every commit acknowledged before it).
Cause: a backup does not record its timeline. The copy has the backup's slot, and the follower goes on from the backup's last epoch once the second history has passed it.
Seen in 3 of 3 runs, and 0.4.0 has it too. It holds with CONTROL=1, which does not put the copy back. A follower that refuses to go on would hold too.
"""
# Slow set: takes long.
import shutil

from rig import *
from _follow import following

SMALL = dict(gateways=1, journals=1, checkers=1)
TICKETS = "SELECT * FROM tickets ORDER BY id"


def epoch(running):
    return max(it["epoch"] or 0 for it in running.processes("storage"))


def follow_for_a_while(running, archive):
    """Whether the backup was still following after six seconds."""
    try:
        print(running.do("backup", "--follow", "--to", archive, timeout=6).stderr)
    except subprocess.TimeoutExpired:
        return True
    return False


with scratch() as folder:
    data, copy, archive = folder / "data", folder / "copy", folder / "archive"
    with Cluster(data, **SMALL) as c:
        Session(c.url).must("CREATE TABLE tickets (id int PRIMARY KEY, seat int UNIQUE, history text)")
        with following(c, archive):
            time.sleep(2)
    shutil.copytree(data, copy, ignore=shutil.ignore_patterns(".s.*"))

    with Cluster(data, **SMALL) as c:
        assert c.healthy()
        Session(c.url).must("INSERT INTO tickets VALUES (1, 7, 'first')")
        assert follow_for_a_while(c, archive)
        first, reached = Session(c.url).rows(TICKETS), epoch(c)
    if not os.environ.get("CONTROL"):
        shutil.rmtree(data)
        copy.rename(data)

    with Cluster(data, **SMALL) as c:
        assert c.healthy()
        session = Session(c.url)
        session.must("INSERT INTO tickets VALUES (2, 8, 'second')")
        while epoch(c) < reached + 200:
            time.sleep(0.5)
        session.must("INSERT INTO tickets VALUES (3, 7, 'second') ON CONFLICT DO NOTHING")
        goes_on = follow_for_a_while(c, archive)
        second = session.rows(TICKETS)

    ledgerline("restore", "--dir", folder / "restored", "--from", archive).check_returncode()
    with Cluster(folder / "restored", gateways=None, journals=None, subscribers=None, checkers=None) as c:
        assert c.healthy()
        expect(Session(c.url).rows(TICKETS), second if goes_on else first, what="the restored tickets")
