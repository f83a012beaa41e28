"""S5: With PostgreSQL's READ COMMITTED, a load or a migration that has lost its checkers gets 40001 at its next statement if anybody has changed any schema meanwhile.

Seen on 22676c51, by `tests/promises/check`. It breaks D41 and D118. Each commits if no other schema is changed, if it has no further statement, or at the default level.
Cause: `move_for_rerun`, in crates/commit/transaction/src/state/read_committed.rs, has only the checkers confirm the earlier statements.
Fix: have storage vouch for them where the checkers have forgotten, as a spill does.
"""
# Slow set: takes long.
from rig import *

with cluster() as c:
    Session(c.url).must("CREATE DATABASE shop", "ALTER DATABASE shop SET ledgerline.read_committed = 'postgresql'")
    loader, migrator, stranger = [Session(c.url, dbname="shop") for _ in range(3)]
    stranger.must("CREATE TABLE t (id int PRIMARY KEY, filler text)", "CREATE TABLE u (id int PRIMARY KEY)", "INSERT INTO u VALUES (1)",
                  "CREATE TABLE notes AS SELECT 1 AS id")
    loader.must("BEGIN", "TRUNCATE t")
    with loader.connection.cursor().copy("COPY t FROM STDIN") as copy:
        copy.write("".join(f"{number}\t{'x' * 10_000}\n" for number in range(3600)))
    migrator.must("BEGIN", "ALTER TABLE u ADD n int DEFAULT 7")
    checkers = c.pids("checker")
    send(signal.SIGSTOP, *checkers)
    time.sleep(5)  # Longer than a new checker remembers.
    send(signal.SIGKILL, *checkers)
    time.sleep(3)
    assert c.healthy()
    stranger.must("CREATE TABLE unrelated (id int PRIMARY KEY)")
    told = [(session("SELECT count(*) FROM notes"), session("COMMIT")) for session in (loader, migrator)]
    expect((told, stranger("SELECT count(*) FROM t"), stranger("SELECT n FROM u")), ([(1, -1)] * 2, 3600, 7), what="the next statements, the COMMITs, and the rows")
