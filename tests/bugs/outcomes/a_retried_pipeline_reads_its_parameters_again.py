"""S1: A pipeline that the gateway retries keeps the oids in its parameters from the first try. So it commits a dead oid, or misses rows, if it names a table that it has itself created.

A job sends one pipeline: it creates a tenant's table, registers it by `$1::regclass`, copies its columns' names from the catalog, and takes a number from a row that
another client is changing. The conflict makes the gateway run it again, which gives the table another oid. The pipeline succeeds, the registry has a number that
names nothing, and no column was copied. With a new sequence in `nextval($1)`, or a new enum, it fails with 42809, 42804 or 0A000 instead, none of which is retried.

Promises: D90 and isolation.md (the client "cannot notice the retry"), and D50. It is at the default level, with no fault.

Cause (read): `Binding` in crates/sql/session/src/session/replay.rs keeps the values and the `Prepared` of the first try, and `come_to` makes the portals from those.
Parse and Bind are not done again, although they read the transaction's own catalog.

It showed in every run, on 3c6d0995 and on 0.4.1.
Control: ON_POSTGRES=1. With CONTROL=1 the rival commits first, so nothing is retried, and the test holds.
"""
from rig import *
from _pipelines import Wire, execute, message
import struct


def run(text, *values):
    parameters = b"".join(struct.pack("!i", len(it)) + it.encode() for it in values)
    return message(b"P", f"\0{text}\0\0\0".encode()) + message(b"B", struct.pack("!xxhh", 0, len(values)) + parameters + bytes(2)) + execute()


with server(journals=1) as running:
    rival = Session(running.urls[1])
    rival.must("""CREATE TABLE counter (id int PRIMARY KEY, n int); INSERT INTO counter VALUES (1, 0);
                  CREATE TABLE registry (number int, tenant regclass); CREATE TABLE fields (name text)""",
               "BEGIN", "UPDATE counter SET n = 1 WHERE id = 1", *["COMMIT"] * bool(os.environ.get("CONTROL")))
    told = meanwhile(Wire(running.urls[0]).ask,
                     run("CREATE TABLE tenant_7 (seat int)"),
                     run("INSERT INTO registry SELECT n, $1::regclass FROM counter", "tenant_7"),
                     run("INSERT INTO fields SELECT attname FROM pg_attribute WHERE attrelid = $1::regclass AND attnum > 0", "tenant_7"),
                     run("UPDATE counter SET n = n * 2 WHERE id = 1"))
    time.sleep(2)
    assert os.environ.get("CONTROL") or not told.done(), told.result()
    rival.must("COMMIT")
    if told.result(30)[-1] != "40001":
        assert told.result()[-1] == "UPDATE 1", told.result()
        expect_all(("the registered table", rival.rows("SELECT tenant::text FROM registry"), [("tenant_7",)]),
                   ("its fields", rival.rows("SELECT name FROM fields"), [("seat",)]))
