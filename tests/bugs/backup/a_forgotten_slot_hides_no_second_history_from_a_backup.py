"""S1: Beside a forgotten slot that has seen 64 starts of the cluster, even a new continuous backup joins two histories in silence. A restore breaks a unique key.

Promise: D71. 0.4.0 joins any two histories.
Cause: `stamp` (crates/commit/sequencer/src/proposal.rs, 4f3869f1) keeps the oldest 64 starts that any slot has yet to pass, and drops the later ones.
The journal names that bound, but here the backup itself has only one unread start.
Seen 2 of 2 on 4f3869f1. It holds with CONTROL=1, which makes no such slot.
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
        if not os.environ.get("CONTROL"):
            Session(c.url).must("SELECT pg_create_logical_replication_slot('forgotten', 'pgoutput')")
    for _ in range(64):
        with c:
            pass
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
