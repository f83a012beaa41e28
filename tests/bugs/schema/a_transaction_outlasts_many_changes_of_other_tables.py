"""S5: After 16,384 changes of unrelated tables, even in another database, open writers get 40001 "the schema changed during the transaction": a COPY, a plain insert, and an update at PostgreSQL's READ COMMITTED.

Temporary tables count, and so does each table of each TRUNCATE. 8,000 single pairs of CREATE TEMP TABLE and DROP TABLE, in under four minutes, did the same. So beside an
application that makes temporary tables, no COPY and no batch that outlasts that time can commit, however often it is repeated. No document has this limit.

Promise: D232 (one that has only inserted can commit for as long as its snapshot lasts), D39 (at PostgreSQL's READ COMMITTED, 40001 only in the listed cases),
D35 and D304 (with no rival and no fault, a transaction or load of any size commits).

Cause (read, and the threshold fits): each thread keeps the last `CHANGES_KEPT` changes of the whole cluster in one list, and `SchemaLog::may_have_changed`
(crates/commit/transaction/src/stream/schema_log.rs) says yes for every table once the snapshot is older than that list. `check_tables` in state/schema.rs then fails the transaction.
At the default level it also takes 900,000 changed keys, so that the checkers cannot vouch. Each new table changes 256.
Fix: keep the last change of each table that an open transaction guards, or compare the definitions in storage when the list cannot tell.

Seen 3 of 3, and 0.4.1 has it too (1 of 1). It holds with ON_POSTGRES=1, and with CONTROL=1, which stays below that number of changes.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long.
from rig import *

STAGING, ROUNDS = [f"staging{n}" for n in range(50)], 120 if os.environ.get("CONTROL") else 340

with server(gateways=1, gateway_threads=1) as c:
    Session(c.url).must("CREATE DATABASE shop", "CREATE DATABASE other_shop", "CREATE DATABASE reports", "ALTER DATABASE other_shop SET ledgerline.read_committed = 'postgresql'")
    for database in "shop", "other_shop":
        Session(c.url, dbname=database).must("CREATE TABLE orders (id int PRIMARY KEY, note text)", "INSERT INTO orders VALUES (1)", "CREATE TABLE history (id int PRIMARY KEY)")
    job = Session(c.url, dbname="reports")

    loader, inserter, updater = Session(c.url, dbname="shop"), Session(c.url, dbname="shop"), Session(c.url, dbname="other_shop")
    inserter.must("BEGIN", "INSERT INTO orders VALUES (2)")
    updater.must("BEGIN", "UPDATE orders SET note = 'paid' WHERE id = 1")
    copied = "committed"
    try:
        with loader.connection.cursor().copy("COPY history FROM STDIN") as copy:
            for n in range(ROUNDS):
                copy.write_row([n])
                job.must(";".join(f"CREATE TEMP TABLE {name} (id int)" for name in STAGING), "DROP TABLE " + ", ".join(STAGING))
    except psycopg.errors.SerializationFailure as error:
        copied = str(error)

    def outcome(session):
        return "committed" if session("COMMIT") == -1 else session.complaint

    expect_all(("the COPY", copied, "committed"), ("the insert", outcome(inserter), "committed"),
               ("the update at PostgreSQL's READ COMMITTED", outcome(updater), "committed"))
