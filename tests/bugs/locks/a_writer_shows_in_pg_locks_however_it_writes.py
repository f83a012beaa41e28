"""S2: `pg_locks` had no row for an open writer, whichever way it wrote, and none with a table's own mode for LOCK TABLE.

Each case is run at both meanings of READ COMMITTED, and watched by an ordinary role at another gateway.
"""
from rig import *

SCHEMA = """
    CREATE TABLE outbox (id bigserial PRIMARY KEY, message text);
    CREATE VIEW messages AS SELECT * FROM outbox;
    CREATE TABLE orders (id int PRIMARY KEY, sold int);
    CREATE TABLE lines (id int PRIMARY KEY, of_order int REFERENCES orders ON DELETE CASCADE);
    CREATE TABLE parts (id int) PARTITION BY RANGE (id);
    CREATE TABLE low PARTITION OF parts FOR VALUES FROM (0) TO (10);
    CREATE TABLE high PARTITION OF parts DEFAULT;
    CREATE TABLE noisy (id int);
    CREATE FUNCTION post() RETURNS void LANGUAGE sql AS $$INSERT INTO outbox (message) VALUES ('x')$$;
    CREATE FUNCTION relay() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM post(); RETURN NULL; END';
    CREATE TRIGGER relay AFTER INSERT ON noisy FOR EACH ROW EXECUTE FUNCTION relay();
    INSERT INTO orders VALUES (1, 0);
    INSERT INTO lines VALUES (1, 1)"""
WRITTEN = """SELECT coalesce(string_agg(relname, ' ' ORDER BY relname), '') FROM pg_locks JOIN pg_class c ON c.oid = relation
             WHERE locktype = 'relation' AND mode = 'RowExclusiveLock' AND granted AND relkind NOT IN ('i', 'I') AND pid = %s"""
INSERT = "INSERT INTO outbox (message) VALUES ('x')"
CASES = {
    INSERT: "outbox outbox_id_seq",
    "INSERT INTO messages (message) VALUES ('x')": "messages outbox outbox_id_seq",
    "INSERT INTO outbox (message) SELECT 'x' FROM generate_series(1, 40000)": "outbox outbox_id_seq",
    "WITH sent AS (DELETE FROM outbox WHERE false RETURNING id) SELECT * FROM sent": "outbox",
    "SELECT nextval('outbox_id_seq')": "outbox_id_seq",
    "SELECT post()": "outbox outbox_id_seq",
    "DO 'BEGIN PERFORM post(); END'": "outbox outbox_id_seq",
    "INSERT INTO noisy VALUES (1)": "noisy outbox outbox_id_seq",
    "UPDATE orders SET sold = sold + 1 WHERE id = 1": "orders",
    "UPDATE orders SET sold = 0 WHERE id = 99": "orders",
    "INSERT INTO orders VALUES (1, 0) ON CONFLICT DO NOTHING": "orders",
    "MERGE INTO orders USING (SELECT 2 AS id) s ON s.id = orders.id WHEN NOT MATCHED THEN INSERT VALUES (2, 0)": "orders",
    "DELETE FROM orders": "lines orders",
    "INSERT INTO parts VALUES (1)": "low parts",
    "SELECT * FROM orders FOR UPDATE": "",
    f"SAVEPOINT s; {INSERT}; RELEASE s": "outbox outbox_id_seq",
    "UPDATE orders SET sold = 1; SAVEPOINT s; DELETE FROM noisy; ROLLBACK TO s": "orders",
}

with server() as running:
    admin, seen = Session(running.url), []
    admin.must("CREATE USER watcher")
    for level in ["snapshot", "postgresql"]:
        admin.must(f"CREATE DATABASE at_{level}", f"ALTER DATABASE at_{level} SET ledgerline.read_committed = '{level}'")
        writer, rival = (Session(running.url, dbname=f"at_{level}") for _ in range(2))
        watcher = Session(running.urls[1], dbname=f"at_{level}", user="watcher")
        writer.must(SCHEMA)
        pid = writer("SELECT pg_backend_pid()")

        def look(what, wanted, query=WRITTEN, who=pid, level=level, watcher=watcher):
            seen.append((f"{level}: {what}", watcher(query, [who]), wanted))

        for text, wanted in CASES.items():
            writer.must("BEGIN", text)
            look(text, wanted)
            writer.must("ROLLBACK")
            look(f"after {text}", "")

        # Prepared, and so by the short way.
        for _ in range(3):
            writer.must("BEGIN")
            writer.connection.execute("INSERT INTO orders VALUES (%s, 0)", [random.randrange(10, 2**31)], prepare=True)
            look("a prepared insert", "orders")
            writer.must("COMMIT")
            look("after its commit", "")

        writer.must("BEGIN")
        with writer.connection.cursor().copy("COPY outbox (message) FROM STDIN") as copy:
            copy.write_row(["x"])
        look("COPY", "outbox outbox_id_seq")
        writer("SELECT 1 / 0")
        look("a failed transaction", "")
        writer.must("ROLLBACK")

        # A poller waits until the transactions that it has seen are gone, and must not take a later one for the same.
        ids = []
        for _ in range(2):
            writer.must("BEGIN", INSERT)
            ids.append(watcher("SELECT virtualtransaction FROM pg_locks WHERE relation = 'outbox'::regclass AND pid = %s", [pid]))
            look("its virtual id", ids[-1], "SELECT virtualxid FROM pg_locks WHERE locktype = 'virtualxid' AND pid = %s")
            writer.must("COMMIT")
        seen.append((f"{level}: two transactions' ids", len(set(ids) - {None}), 2))

    # Only the second level has LOCK TABLE.
    modes = "SELECT string_agg(mode || ' ' || granted, ', ') FROM pg_locks WHERE relation = 'noisy'::regclass AND pid = %s"
    writer.must("BEGIN", "LOCK TABLE noisy IN SHARE MODE")
    look("LOCK TABLE", "ShareLock true", modes)
    rival_pid = rival("SELECT pg_backend_pid()")
    waiting = meanwhile(rival, "BEGIN; LOCK TABLE noisy; COMMIT")
    deadline = time.monotonic() + 20
    while not watcher("SELECT count(*) FROM pg_locks WHERE NOT granted") and time.monotonic() < deadline:
        time.sleep(0.02)
    look("its waiter", "AccessExclusiveLock false", modes, rival_pid)
    writer.must("COMMIT")
    waiting.result(20)
    expect_all(*seen)
