"""S1: A `test_decoding` slot never gets the rows of a committed load into a table that has rows, if the load is staged and comes to under 192 MiB.

With default settings that takes one transaction that fills two tables, here with 150 and 120 MB. The second load does not fit in the
commit, so it is staged. The stream has the first table's inserts and the COMMIT, and none of the second's. Nobody gets an error,
and the slot stays `reserved`. A single load does the same where `statement_memory_limit` is 400 MB.

Promises: D75 (each committed transaction is sent whole), D120, D423 (a load is whole in slots).

Cause (read, and borne out by the controls): `Load::replace_storage` in crates/sql/bulk/src/load.rs takes `copied_after` from
`Stage::settle`, as "an epoch that has every batch of the rows so far". But those rows are then still in the spool. If the spool ends small,
`Stage::finish_leased` (crates/sql/ddl/src/stage.rs) calls `send_as_rows`, which commits new rows and copies together, after that epoch.
`LoggedLoad::take` (crates/sql/publisher/src/logged_load.rs) takes every batch after `copied_after` for copies, and drops it.

Suggested fix: have `settle` decide what becomes of the spool. If it is small, send it as rows before the epoch is taken. Or never send a
spool as rows once it has been settled. A batch that mixes new rows and copies also misaligns `note_of_places`.

It showed in 3 of 3 runs. 0.4.1 has no spool, and holds.
The controls: it holds on PostgreSQL (ON_POSTGRES=1), and with CONTROL=1, where the second table is empty beforehand.
"""
# Slow set: takes long, takes gigabytes.
from rig import *
from _stream import changes

ORDERS, TICKETS = 150_000, 120_000

with server(gateways=1, journals=1, checkers=1) as running:
    session = Session(running.url)
    session.must("CREATE TABLE orders (id int PRIMARY KEY, detail text)", "CREATE TABLE tickets (id int PRIMARY KEY, detail text)")
    if not os.environ.get("CONTROL"):
        session.must("INSERT INTO tickets VALUES (0, 'from before')")
    session.must("SELECT pg_create_logical_replication_slot('feed', 'test_decoding')", "BEGIN")
    for table, rows in ("orders", ORDERS), ("tickets", TICKETS):
        session.must(f"INSERT INTO {table} SELECT id, repeat(md5(id::text), 31) FROM generate_series(1, {rows}) id")
    session.must("COMMIT")
    assert session("SELECT count(*) FROM tickets WHERE id > 0") == TICKETS, session.complaint
    lines = changes(running.url, "feed")
    sent = lambda table: sum(line.startswith(f"table public.{table}: INSERT") for line in lines)
    expect_all(("inserts into orders that the slot sent", sent("orders"), ORDERS),
               ("inserts into tickets that the slot sent", sent("tickets"), TICKETS))
