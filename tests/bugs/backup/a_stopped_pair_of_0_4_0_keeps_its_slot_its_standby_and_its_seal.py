"""S1: A primary and a standby of 0.4.0 that are opened in place lose changes or their seal, or the old primary cannot read the seal of its upgraded standby.

Promises: D143 and D156. This guards a rule, and has never shown its bug. LEDGERLINE_0_4_0 names the binary of 0.4.0.
"""
# Slow set: takes long.
import _standby
import rig
from _machines import answer_at
from _standby import Pair
from _switch import SMALL, takes_commits
from rig import *

NEW, OLD, ORDERS = rig.BINARY, os.environ["LEDGERLINE_0_4_0"], "SELECT count(*) FROM orders"


def use(binary):
    rig.BINARY = _standby.BINARY = binary


@contextlib.contextmanager
def running(folder, at_primary, at_standby):
    with contextlib.ExitStack() as ending:
        p = Pair(folder, None, None)
        for side, binary in ("primary", at_primary), ("standby", at_standby):
            use(binary)
            setattr(p, side, ending.enter_context(Cluster(folder / side, **SMALL)))
        for verb, binary in ("backup", at_primary), ("restore", at_standby):
            use(binary)
            p.start(verb)
            ending.callback(p.kill, verb)
        yield p


@contextlib.contextmanager
def stopped_pair(is_demoted=False):
    with scratch() as folder:
        with running(folder, OLD, OLD) as p:
            session = Session(p.primary.url)
            session.must("CREATE TABLE orders (id int PRIMARY KEY)", "SELECT pg_create_logical_replication_slot('feed', 'test_decoding')",
                         "INSERT INTO orders VALUES (1)")
            p.await_standby()
            if not is_demoted:
                p.kill("backup")
            session.must("INSERT INTO orders VALUES (2)")
            if is_demoted:
                p.primary.do("demote", "--to", p.archive).check_returncode()
        yield folder


with stopped_pair() as folder, running(folder, NEW, NEW) as p:
    session = Session(p.primary.url)
    session.must("INSERT INTO orders VALUES (3)")
    reading = ["pg_recvlogical", "--dbname", p.primary.url, "--no-loop", "--start", "--file=-", "--slot=feed", "--endpos"]
    changes = subprocess.check_output([*reading, session("SELECT pg_current_wal_lsn()::text")], text=True, timeout=60).count("INSERT")
    p.await_standby()
    for side in p.standby, p.primary:
        side.do("upgrade").check_returncode()
    p.promote().check_returncode()
    expect((changes, answer_at(p.standby.url, ORDERS)), (3, 3), what="the orders in the slot and at the standby")

with stopped_pair(is_demoted=True) as folder, running(folder, NEW, NEW) as p:
    expect(takes_commits(p.primary.url), False, what="whether the sealed primary takes commits")
    p.promote("--primary-is-down").check_returncode()
    p.primary.do("backup", "--stop", "--to", p.archive).check_returncode()
    expect((answer_at(p.standby.url, ORDERS), p.primary.do("demote", "--undo").returncode, takes_commits(p.primary.url)), (2, 1, False),
           what="the standby's orders, an undo after the promotion, and whether the old primary then takes commits")

with stopped_pair() as folder, running(folder, OLD, NEW) as p:
    p.await_standby()
    p.promote("--primary-is-down").check_returncode()
    time.sleep(3)
    expect((answer_at(p.standby.url, ORDERS), takes_commits(p.primary.url)), (2, False),
           what="the orders at a standby that was upgraded first, and whether its primary of 0.4.0 takes commits")
