"""S2: A bound DELETE that names both a partition and its parent deletes from another table, if its transaction gives that the partition's name before the Execute.

Promise D50. PostgreSQL deletes from the table of the Bind. To refuse would also do.
Cause: `note_bound_tables` (crates/sql/session/src/session/portal.rs) leaves out a partition whose ancestor is used, even if the statement names it.
It shows every time. 5ce9f70e had closed this, by its code, and b959da90 opened it again: the binary before both has it too.
It holds with ON_POSTGRES=1. The first case is the control.
"""
from _pipelines import Wire, bind, execute
from rig import Session, expect_all, server


def run(*texts):
    return [message for text in texts for message in (bind(text), execute())]


def told(text):
    wire = Wire(s.url)
    answer = wire.ask(*run("BEGIN"), bind(text, "early"), *run("ALTER TABLE old RENAME TO older", "ALTER TABLE other RENAME TO old"), execute("early"))
    wire.ask(*run("ROLLBACK"))
    return answer[-1]


with server() as s:
    Session(s.url).must("CREATE TABLE events (day int) PARTITION BY LIST (day)", "CREATE TABLE old PARTITION OF events FOR VALUES IN (1)",
                        "INSERT INTO events VALUES (1)", "CREATE TABLE other AS SELECT generate_series(1, 5) AS day")
    expect_all(*((text, told(text), "DELETE 1", "0A000") for text in ("DELETE FROM old", "DELETE FROM old USING events")))
