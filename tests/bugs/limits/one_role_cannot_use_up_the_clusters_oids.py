"""S4: a role with no grant at all uses up the cluster's oids in a few minutes, and then nobody can ever create or truncate anything again.

There are 2^29 oids, and they are never reused (crates/sql/executor/src/services/oids.rs). `Editor::truncate`
(crates/sql/executor/src/ddl/drop.rs) draws one for each index each time that a table is listed, so one statement on a temporary table takes millions.
The counter is a row, so it survives restarts and comes back with a backup.

Fix: reuse oids, or let the ids of storage be wider than oids. Listing each table once only makes the attack slower, so also bound what a role may draw.
By default this measures the rate. With TO_THE_END=1 it goes on until the superuser is refused, which took 98 s.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _roles import *

ALL_OIDS, INDEXES, SESSIONS = 1 << 29, 100, 8


def prepared_session():
    eve = log_in(c.url, "eve")
    eve.must("CREATE TEMP TABLE t (a int)", f"DO $$ BEGIN FOR i IN 1..{INDEXES} LOOP CREATE INDEX ON t (a); END LOOP; END $$")
    return eve


def use_up(eve):
    times = 50_000
    while times:
        if eve("TRUNCATE t" + ", t" * (times - 1)) == "54000":
            times //= 2
    while eve("CREATE TEMP TABLE u (); DROP TABLE u") != "54000":
        pass


with cluster(gateways=1) as c:
    admin = Session(c.url)
    admin.must("CREATE USER eve")
    if os.environ.get("TO_THE_END"):
        for done in [meanwhile(use_up, eve) for eve in [prepared_session() for _ in range(SESSIONS)]]:
            done.result()
        send(signal.SIGKILL, *c.pids("gateway"))
        time.sleep(3)
        expect(Session(c.url)("CREATE TABLE orders ()"), -1, what="the superuser's CREATE TABLE, after a restart of the gateway")
    eve, began = prepared_session(), time.time()
    for _ in range(3):
        eve("TRUNCATE t" + ", t" * 20_000)
    seconds = time.time() - began
    eve.must("CREATE TEMP TABLE probe ()")
    used = eve("SELECT 'probe'::regclass::oid::bigint")
    if used > ALL_OIDS // 1000:
        raise Bug(f"three statements took {used:,} of the cluster's {ALL_OIDS:,} oids for good, in {seconds:.0f} s")
