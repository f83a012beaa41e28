"""S2: A bound DELETE deletes other rows than those that it named, if its transaction swaps the names of two of its tables, of two partitions or of two views before the Execute.

Promise D50. PostgreSQL deletes from the table of the Bind. To refuse would also do.
Cause: only the set of tables in the plan was compared, and such a swap leaves that as it was.
It holds with ON_POSTGRES=1. The swap of two tables that it does not name is the control, and must not be refused.
"""
from _pipelines import Wire, bind, execute
from rig import Session, expect_all, server


def run(*texts):
    return [message for text in texts for message in (bind(text), execute())]


def told(text, one, other):
    wire, renames = Wire(s.url), [(one, "spare"), (other, one), ("spare", other)]
    answer = wire.ask(*run("BEGIN"), bind(text, "early"), *run(*(f"ALTER TABLE {old} RENAME TO {new}" for old, new in renames)), execute("early"))
    wire.ask(*run("ROLLBACK"))
    return answer[-1]


with server() as s:
    Session(s.url).must("CREATE TABLE events (day int) PARTITION BY LIST (day)", "CREATE TABLE old PARTITION OF events FOR VALUES IN (1)",
                        "CREATE TABLE young PARTITION OF events FOR VALUES IN (2)", "INSERT INTO events VALUES (1), (2), (2)",
                        "CREATE TABLE few AS SELECT 1 AS n", "CREATE TABLE many AS SELECT generate_series(1, 5) AS n",
                        "CREATE VIEW low AS SELECT * FROM many WHERE n = 1", "CREATE VIEW high AS SELECT * FROM many WHERE n > 1")
    cases = [("DELETE FROM old USING events", "old", "young"), ("DELETE FROM few USING many", "few", "many"), ("DELETE FROM low", "low", "high")]
    expect_all(*((case, told(*case), "DELETE 1", "0A000") for case in cases),
               ("partitions that it does not name", told("DELETE FROM events", "old", "young"), "DELETE 3"))
