"""S5: A named statement that returns an enum which its own pipeline made fails with 42704 for ever, if that pipeline was retried beside a change of schema.

The pipeline succeeds. The statement keeps the first try's oid of the type, which names nothing.

Promises: D222 (a retry remakes prepared statements) and D90.

Cause (read): in `parse_again` (crates/sql/session/src/session/draft.rs) the new oid counts as other columns, so the analysis gets `needs_description` and never becomes the successor.

Control: ON_POSTGRES=1. With CONTROL=1 the rival commits first, and the test holds.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _pipelines import Wire, bind, execute, message
import struct

RUN = message(b"B", b"\0s\0" + struct.pack("!hhi", 0, 1, 1) + b"x" + bytes(2)) + message(b"D", b"P\0") + execute()

with server(journals=1) as running:
    rival, client = Session(running.url), Wire(running.url)
    rival.must("CREATE TABLE counter (id int PRIMARY KEY, n int); INSERT INTO counter VALUES (1, 0)",
               "BEGIN", "UPDATE counter SET n = 3", "ALTER TABLE counter ADD note text", *["COMMIT"] * bool(os.environ.get("CONTROL")))
    told = meanwhile(client.ask, bind("CREATE TYPE kind AS ENUM ('x')"), execute(), bind("CREATE TABLE things (a kind)"), execute(),
                     message(b"P", b"s\0INSERT INTO things VALUES ($1) RETURNING a\0\0\0"), RUN, bind("UPDATE counter SET n = n * 5 WHERE id = 1"), execute())
    time.sleep(1)
    rival.must("COMMIT")
    assert told.result(30)[-1] == "UPDATE 1", told.result()
    expect([client.ask(RUN), client.ask(RUN)], [["INSERT 0 1"]] * 2, what="two later runs of the statement")
