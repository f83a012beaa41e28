"""S4: while an import follows, every UPDATE and DELETE of a table fails in the source once a change of schema leaves it without a replica identity.

On e0bd83f0 the importer looks at identities only before it begins. A new partition is enough, since it does not inherit REPLICA IDENTITY FULL.
"""
from rig import Session, cluster, expect, expect_all, time
from _import import Import
from _newer import newer_postgres

SCHEMA = """
    CREATE TABLE plain (id int PRIMARY KEY, n int); CREATE TABLE unkeyed (LIKE plain INCLUDING ALL); CREATE TABLE nothing (LIKE plain INCLUDING ALL);
    CREATE TABLE indexed (id int NOT NULL, n int); CREATE UNIQUE INDEX by_id ON indexed (id); ALTER TABLE indexed REPLICA IDENTITY USING INDEX by_id;
    CREATE TABLE log (id int, n int) PARTITION BY LIST (id); CREATE TABLE log_1 PARTITION OF log FOR VALUES IN (1);
    ALTER TABLE log REPLICA IDENTITY FULL; ALTER TABLE log_1 REPLICA IDENTITY FULL;
    CREATE TABLE parted (id int PRIMARY KEY, n int) PARTITION BY LIST (id); CREATE TABLE parted_1 PARTITION OF parted FOR VALUES IN (1)"""
CHANGES = {
    "plain": "CREATE TEMP TABLE scratch (n int)",
    "log": "CREATE TABLE log_2 PARTITION OF log DEFAULT",
    "parted": "CREATE TABLE parted_2 (LIKE parted); ALTER TABLE parted_2 REPLICA IDENTITY NOTHING; ALTER TABLE parted ATTACH PARTITION parted_2 DEFAULT",
    "unkeyed": "ALTER TABLE unkeyed DROP CONSTRAINT unkeyed_pkey",
    "nothing": "ALTER TABLE nothing REPLICA IDENTITY NOTHING",
    "indexed": "DROP INDEX by_id",
}
LEFT_BEHIND = """SELECT (SELECT count(*) FROM pg_publication) + (SELECT count(*) FROM pg_namespace WHERE nspname ~ '^ledgerline_import_')
                        + (SELECT count(*) FROM pg_event_trigger WHERE evtname <> 'ledgerline_import_closed')"""


def soon(answer, wanted, seconds):
    deadline = time.time() + seconds
    while (got := answer()) != wanted and time.time() < deadline:
        time.sleep(0.05)
    return got


with newer_postgres(14) as p, cluster() as c:
    Session(p.url).must("CREATE ROLE owner LOGIN REPLICATION IN ROLE pg_signal_backend")
    # A superuser's event trigger acts at once. Any other user's importer has to notice.
    for user, seconds in ("postgres", 0), ("owner", 20):
        Session(p.url).must(f"CREATE DATABASE by_{user} OWNER owner")
        Session(c.url).must(f"CREATE DATABASE by_{user}")
        old, new = (f"{url.rsplit('/', 1)[0]}/by_{user}" for url in (p.url, c.url))
        application = Session(old, user="owner")
        application.must(SCHEMA, *(f"INSERT INTO {table} VALUES (1, 0)" for table in CHANGES))
        with Import(old.replace("postgres@", f"{user}@"), new) as moving:
            expect(moving.is_running(), True, what=moving.said())
            for table, change in CHANGES.items():
                application.must(change, f"INSERT INTO {table} VALUES (2, 0), (3, 0)")
                expect(soon(lambda: application(f"UPDATE {table} SET n = 7"), 3, seconds), 3, what=f"an update of {table}, imported by {user}")
                expect(application(f"DELETE FROM {table} WHERE id = 3"), 1, what=f"a delete from {table}, imported by {user}")
                if (user, table) == ("postgres", "log"):
                    expect(soon(lambda: Session(new)("SELECT sum(n) FROM log"), 14, 20), 14, what="the new partition, which is followed")
            expect(moving.cut_over("--accept-schema-changes"), True, what="the cut-over")
        expect_all(*((table, Session(new).rows(f"TABLE {table} ORDER BY id"), [(1, 7), (2, 7)]) for table in CHANGES),
                   ("what is left in the source", Session(old)(LEFT_BEHIND), 0))
