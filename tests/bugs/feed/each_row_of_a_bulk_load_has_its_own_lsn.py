"""S1: all rows of a bulk load are sent with one LSN, so a consumer that resumes by LSN in the middle of it loses the rest.

docs/replication.md says "Go by LSNs". `Sender::send_load` in crates/sql/publisher/src/sender.rs gives every staged row the `first_lsn` of its transaction,
which BEGIN has too. A consumer that skips what is no later than its saved position takes them all for done. Debezium 2.7.4, killed after 9,000
of 30,000 rows and started again, never got the other 21,000, and got all from PostgreSQL. Debezium 3.7.1 counts the events at one LSN, and got all.
The script in tests/debezium would drop them too. This resumes as they do. A rewrite is sent in the same way.

A fix: number a load's rows, for instance by reserving room among the LSNs of the commit's epoch from a count in its lease.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _stream import Stream

ROWS = 30000
with server() as s:
    shop = Session(s.url)
    shop.must("CREATE TABLE seats (id int PRIMARY KEY, note text)", "SELECT pg_create_logical_replication_slot('feed', 'test_decoding')",
              f"TRUNCATE seats; INSERT INTO seats SELECT i, repeat('x', 100) FROM generate_series(1, {ROWS}) i")
    stream, positions, deadline = Stream(s.url, "feed"), [], time.time() + 60
    while len(positions) < ROWS and time.time() < deadline:
        position, message = stream.next() or (0, None)
        positions += [position] * (b"INSERT" in (message or b""))
    saved = positions[8999]
    expect(9000 + sum(position > saved for position in positions), ROWS, what="the rows of a consumer that resumes after its 9,000th")
