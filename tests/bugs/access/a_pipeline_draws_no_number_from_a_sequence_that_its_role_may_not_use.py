"""S3: A role with no privilege on another tenant's sequence takes numbers from it, by an INSERT that waits in a pipeline and is then denied.

The role has two temporary tables: one with a serial id, and one whose default is `nextval` of the other tenant's `ticket_numbers`. It sends a slow
insert into the first and an insert of 900 rows into the second, with one Sync. The second gets 42501, as it should. But its numbers were drawn
along with the first one's. The owner, who draws meanwhile, gets 33 in place of 2, and the numbers between are lost for good.

Promises: D82 and D313 (nothing is allowed that PostgreSQL denies).

Cause (read, and borne out by the control): `Context::take_later_draws` in crates/sql/context/src/sequence/pipelines.rs and `draws::next` take batches
for the inserts that wait behind the running statement. The privilege on a sequence is looked at only when `nextval` itself is evaluated.

Suggested fix: in `take_later_draws`, pass over a sequence on which the role has neither USAGE nor UPDATE.

It showed in 6 of 6 runs. 0.4.1 holds.
The controls: it holds on PostgreSQL (ON_POSTGRES=1), and with CONTROL=1, where each insert has a Sync of its own.
"""
# Slow set: depends on a race.
from psycopg import pq

from rig import *

ROWS = 900

with server(gateways=1, journals=1, checkers=1) as running:
    Session(running.url).must("CREATE USER arena", "CREATE USER stranger", "CREATE SEQUENCE ticket_numbers MAXVALUE 10000",
                              "ALTER SEQUENCE ticket_numbers OWNER TO arena")
    arena, stranger = Session(running.url, user="arena"), Session(running.url, user="stranger")
    assert stranger("SELECT nextval('ticket_numbers')") == "42501"
    stranger.must("CREATE TABLE pg_temp.own (id serial PRIMARY KEY, note text)",
                  "CREATE TABLE pg_temp.borrowed (id bigint PRIMARY KEY DEFAULT nextval('ticket_numbers'), note text)")
    link = stranger.connection.pgconn
    for name, text in (b"slow", "INSERT INTO own (note) VALUES (pg_sleep(1)::text)"), (b"denied", "INSERT INTO borrowed (note) VALUES " + ", ".join(["('')"] * ROWS)):
        assert link.prepare(name, text.encode()).status == pq.ExecStatus.COMMAND_OK, link.error_message

    def send_both():
        link.enter_pipeline_mode()
        link.send_query_prepared(b"slow", None)
        syncs = 1 + bool(os.environ.get("CONTROL"))
        if syncs == 2:
            link.pipeline_sync()
        link.send_query_prepared(b"denied", None)
        link.pipeline_sync()
        while link.flush():
            pass
        return syncs

    def errors(syncs):
        states = []
        while syncs:
            if result := link.get_result():
                syncs -= result.status == pq.ExecStatus.PIPELINE_SYNC
                states += [result.error_field(pq.DiagnosticField.SQLSTATE)] * (result.status == pq.ExecStatus.FATAL_ERROR)
        link.exit_pipeline_mode()
        return states

    numbers = [arena("SELECT nextval('ticket_numbers')")]
    syncs = send_both()
    time.sleep(0.5)
    numbers.append(arena("SELECT nextval('ticket_numbers')"))
    states = errors(syncs)
    assert states == [b"42501"], states
    numbers.append(arena("SELECT nextval('ticket_numbers')"))
    expect(numbers, [1, 2, 3], what="the owner's numbers")
