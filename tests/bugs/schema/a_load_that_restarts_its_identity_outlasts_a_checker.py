"""S5: `TRUNCATE … RESTART IDENTITY` and a load get 40001 at COMMIT if a checker has restarted meanwhile, though they have no rival. So does a migration with an `ALTER SEQUENCE`.

Promise: D41 (a load survives the failure of any process but its gateway) and D118. Their exception is for a client that has asked for a lock or for its own id, and this one has not.
Cause: a sequence's successor locks its gate and calls `note_lock_is_asked_for` (crates/sql/context/src/sequence/succession.rs). `regain_locks` gives up on
such a transaction, and on any lost key outside a user's table.
Seen every time, at both meanings of READ COMMITTED. With CONTROL=1 the checkers are killed too, but no sequence is touched, and both commit.
"""
from rig import *

with cluster() as c:
    loader, migrator, control = Session(c.url), Session(c.url), os.environ.get("CONTROL")
    loader.must("CREATE TABLE seats (id serial PRIMARY KEY, notes text)", "INSERT INTO seats DEFAULT VALUES",
                "CREATE TABLE orders (id serial PRIMARY KEY)", "INSERT INTO orders DEFAULT VALUES")
    loader.must("BEGIN", "TRUNCATE seats" if control else "TRUNCATE seats RESTART IDENTITY",
                "INSERT INTO seats (notes) SELECT repeat('x', 1000) FROM generate_series(1, 2000)")
    migrator.must("BEGIN", "ALTER TABLE orders ALTER id TYPE bigint", "SELECT 1" if control else "ALTER SEQUENCE orders_id_seq AS bigint")
    send(signal.SIGKILL, *c.pids("checker"))
    time.sleep(1)
    assert c.healthy()
    expect_all(("the load's COMMIT", loader("COMMIT"), -1), ("its rows", loader("SELECT count(*) FROM seats"), 2000), ("the migration's COMMIT", migrator("COMMIT"), -1))
