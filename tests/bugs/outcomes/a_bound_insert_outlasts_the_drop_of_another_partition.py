"""S5: an insert into a partitioned table fails with 0A000 if its transaction drops or detaches another partition between its Bind and its Execute.

Promise D50. The error speaks of giving a table's name to another, which did not happen.
Cause: `note_bound_tables` (crates/sql/session/src/session/portal.rs) notes every partition, and `Bound::plan` wants each in the later plan.
It shows every time. It is a regression of 5ce9f70e: the binary before it and 0.4.0 hold. It holds with ON_POSTGRES=1. The first case is the control.
"""
from _pipelines import Wire, bind, execute
from rig import *


def told(change):
    wire = Wire(s.url)
    answer = wire.ask(bind("BEGIN"), execute(), bind("INSERT INTO events VALUES (2)", "early"), bind(change), execute(), execute("early"))
    wire.ask(bind("ROLLBACK"), execute())
    return answer[-1]


with server() as s:
    Session(s.url).must("CREATE TABLE events (day int) PARTITION BY LIST (day)", "CREATE TABLE other ()",
                        "CREATE TABLE old PARTITION OF events FOR VALUES IN (1)", "CREATE TABLE new PARTITION OF events FOR VALUES IN (2)")
    expect_all(*((change, told(change), "INSERT 0 1") for change in ("DROP TABLE other", "DROP TABLE old", "ALTER TABLE events DETACH PARTITION old")))
