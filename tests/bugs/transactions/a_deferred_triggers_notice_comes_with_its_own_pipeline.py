"""S5: a notice that a deferred trigger raises at a pipeline's Sync is kept, and is sent with a later statement, which behind a pooler may be another client's.

Promise: D50, and "Notices are sent when the statement ends" (docs/routines.md).
Cause: `end_implicit_transaction` (crates/sql/session/src/session.rs) commits without `send_notices`.
Seen in 3 of 3 runs. It holds with ON_POSTGRES=1.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    client, heard = Session(s.url), []
    client.must("CREATE TABLE orders (id int)",
                "CREATE FUNCTION warn() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE WARNING 'order % is unpaid', NEW.id; RETURN NULL; END $$",
                "CREATE CONSTRAINT TRIGGER warn AFTER INSERT ON orders INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION warn()")
    client.connection.add_notice_handler(lambda notice: heard.append(notice.message_primary))
    with client.connection.pipeline():
        client.connection.execute("INSERT INTO orders VALUES (1) RETURNING id").fetchone()
    own = len(heard)
    client.must("SELECT 1")
    expect((heard[:own], heard[own:]), (["order 1 is unpaid"], []), what="the notices of the pipeline, and of the next query")
