"""S1: A write that waits for `ALTER COLUMN … TYPE` silently stores a wrong value, since its parameter was read as the column's old type. That is at both levels, with no fault.

A migration turns a `timestamp` of Tokyo's time into a `timestamptz`. Meanwhile a client sends one unnamed Parse, Bind, Execute and Sync, with the untyped text
'2030-01-01 12:00+09', as node-postgres does for every date. Either order of the two stores 03:00 UTC. Ledgerline drops the zone as for a `timestamp`,
plans the statement again after the migration, casts that value in the session's zone, and stores 12:00 UTC. The client is told that it has succeeded.

Promises: D50 (PostgreSQL's answer or a refusal), and sql.md ("a write stores what PostgreSQL could store").
The known issues have the cause only as an error, 42804, under PostgreSQL's READ COMMITTED. Where the old type has a cast to the new one, there is no error.

Cause (read): Parse takes no table lock, and Bind keeps values and not bytes (`read_parameters`, and `Binding` in crates/sql/session/src/session/replay.rs).
A new plan or an automatic retry keeps the inferred types. A simple query reads its literals again (`LiteralsOutdated`).

It showed in every run, on 3c6d0995 and on 0.4.1.
Control: ON_POSTGRES=1. With CONTROL=1 the value is a literal in a simple query, and the test holds.
"""
from rig import *

SCENE = "DROP TABLE IF EXISTS events; CREATE TABLE events (id int PRIMARY KEY, starts timestamp); INSERT INTO events VALUES (1, NULL)"
MIGRATION = "ALTER TABLE events ALTER starts TYPE timestamptz USING starts AT TIME ZONE 'Asia/Tokyo'"
UPDATE, NOON = "UPDATE events SET starts = %s WHERE id = 1", "2030-01-01 12:00+09"

with server(journals=1) as running:
    cases = []
    for level in ["postgresql"] if os.environ.get("ON_POSTGRES") else ["snapshot", "postgresql"]:
        if not os.environ.get("ON_POSTGRES"):
            Session(running.url).must(f"ALTER DATABASE ledgerline SET ledgerline.read_committed = '{level}'")
        migration, client = Session(running.urls[0]), Session(running.urls[1])
        client.must("SET timezone = 'UTC'")
        # At the default level it takes a conflict to make the write come second. Here the migration has written the same row.
        migration.must(SCENE, "BEGIN", *["UPDATE events SET starts = '2029-01-01'"] * (level == "snapshot"), MIGRATION)
        answer = meanwhile(client, UPDATE % f"'{NOON}'") if os.environ.get("CONTROL") else meanwhile(client, UPDATE, [NOON])
        time.sleep(1.5)
        assert not answer.done(), answer.result()
        migration.must("COMMIT")
        if answer.result(30) != "40001":
            assert answer.result() == 1, client.complaint
            cases.append((f"with read_committed = {level}, what was stored for {NOON}", client("SELECT starts::text FROM events"), "2030-01-01 03:00:00+00"))
    expect_all(*cases)
