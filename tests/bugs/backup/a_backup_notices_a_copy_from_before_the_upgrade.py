"""S1: A continuous backup still joins two histories in silence, if the cold copy that is put back is from before `ledgerline upgrade`. A restore lacks an acknowledged commit, has an undone one, and breaks a unique key.

Both histories have been upgraded when the backup follows them. A copy from just before an upgrade is a likely one to have.
Promise: D71. 0.4.0 joins any two histories.
Cause: `stamp` (crates/commit/sequencer/src/proposal.rs, 4f3869f1) lists only a start that is made at version 9. The upgrade lists nothing, though it could list a timeline of its own.
Seen 3 of 3 on 4f3869f1. It holds with CONTROL=1, where the copy is taken after the upgrade.
"""
# Slow set: takes long.
import shutil

import rig
from rig import *
from _follow import following

SMALL = dict(gateways=1, journals=1, checkers=1)
TICKETS = "SELECT * FROM tickets ORDER BY id"


def epoch():
    return max(it["epoch"] or 0 for it in c.processes("storage"))


def upgrade():
    assert c.healthy()
    c.do("upgrade").check_returncode()


def follows():
    """Whether the backup was still following after six seconds."""
    try:
        print(c.do("backup", "--follow", "--to", archive, timeout=6).stderr)
    except subprocess.TimeoutExpired:
        return True
    return False


with scratch() as folder:
    data, copy, archive = folder / "data", folder / "copy", folder / "archive"
    rig.BINARY = os.environ["LEDGERLINE_0_4_0"]
    with Cluster(data, **SMALL) as c:
        Session(c.url).must("CREATE TABLE tickets (id int PRIMARY KEY, seat int UNIQUE, history text)")
        with following(c, archive, binary=rig.BINARY):
            time.sleep(2)
    rig.BINARY = BINARY
    if os.environ.get("CONTROL"):
        with Cluster(data, **SMALL) as c:
            upgrade()
    shutil.copytree(data, copy, ignore=shutil.ignore_patterns(".s.*"))

    with Cluster(data, **SMALL) as c:
        upgrade()
        Session(c.url).must("INSERT INTO tickets VALUES (1, 7, 'first')")
        assert follows()
        first, reached = Session(c.url).rows(TICKETS), epoch()
    shutil.rmtree(data)
    copy.rename(data)

    with Cluster(data, **SMALL) as c:
        upgrade()
        session = Session(c.url)
        session.must("INSERT INTO tickets VALUES (2, 8, 'second')")
        while epoch() < reached + 200:
            time.sleep(0.5)
        session.must("INSERT INTO tickets VALUES (3, 7, 'second')")
        goes_on, second = follows(), session.rows(TICKETS)

    ledgerline("restore", "--dir", folder / "restored", "--from", archive).check_returncode()
    with Cluster(folder / "restored", gateways=None, journals=None, subscribers=None, checkers=None) as c:
        assert c.healthy()
        expect(Session(c.url).rows(TICKETS), second if goes_on else first, what="the restored tickets")
