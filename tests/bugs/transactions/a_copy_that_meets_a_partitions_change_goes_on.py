"""S5: at PostgreSQL's READ COMMITTED, a transaction that copies into a partitioned table fails with 40001 if the rows' partition is being changed.

Promises: D39, D92.
Cause: `lock_table` (crates/sql/bulk/src/copy.rs) locks only the table that the COPY names.
"""
from rig import *
from _scenes import read_committed


def load():
    with writer.connection.cursor().copy("COPY orders FROM STDIN") as copy:
        copy.write("1\n")


with server() as s:
    admin, writer = read_committed(s)
    admin.must("CREATE TABLE orders (id int PRIMARY KEY) PARTITION BY RANGE (id)", "CREATE TABLE recent PARTITION OF orders DEFAULT",
               "BEGIN", "ALTER TABLE recent ADD CHECK (id > 0)")
    writer.must("BEGIN")
    pid, loaded = writer("SELECT pg_backend_pid()"), meanwhile(load)
    while not loaded.done() and not admin(f"SELECT pg_blocking_pids({pid})"):
        time.sleep(0.02)
    admin.must("COMMIT")
    expect((loaded.exception(20), writer("COMMIT")), (None, -1), what="the COPY's error, and its COMMIT")
