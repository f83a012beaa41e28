"""S2: a `CREATE TABLE AS` that is bound under one role and executed under another copies the rows that the first role's policies give, with no error.

Promises D50, D96. PostgreSQL plans a utility statement at its Execute, so the copy has the rows of the role that runs it and owns it.
Cause: `Portal::as_bound` (crates/sql/session/src/session/portal.rs) gives the role of the Bind to every statement.
Possible fix: only to those that are planned whole, and not to `SELECT INTO`.
It shows every time. It is a regression of 5ce9f70e: the binary before it and 0.4.0 hold. It holds with ON_POSTGRES=1.
It needs a change of role between the Bind and the Execute. The first case is the control.
"""
from _pipelines import Wire, bind, execute
from rig import *


def run(*texts):
    return [message for text in texts for message in (bind(text), execute())]


def told(text, first, second):
    wire = Wire(s.url)
    answer = wire.ask(*run("BEGIN", f"SET ROLE {first}"), bind(text, "early"), *run(f"SET ROLE {second}"), execute("early"))
    wire.ask(*run("ROLLBACK"))
    return answer[-1]


with server() as s:
    Session(s.url).must("CREATE ROLE north", "CREATE TABLE fans AS SELECT generate_series(1, 3) id", "GRANT SELECT ON fans TO north",
                        "ALTER TABLE fans ENABLE ROW LEVEL SECURITY", "CREATE POLICY one ON fans USING (id = 1)")
    expect_all(*((f"{text}, bound by {first} and run by {second}", told(text, first, second), wanted)
                 for text in ("CREATE TEMP TABLE copied AS TABLE fans", "SELECT * INTO TEMP copied FROM fans")
                 for first, second, wanted in [("north", "north", "SELECT 1"), ("north", "NONE", "SELECT 3"), ("NONE", "north", "SELECT 1")]))
