"""S4: after a COPY has failed, an idle listener is sent no notification, however long it waits, until it happens to run another statement.

Cause: `Conversation::run` (crates/sql/gateway/src/conversation.rs) counts a session as busy from any message until the next Query or Sync ends, and passes
notifications on only while it is not. But the CopyData and CopyDone that follow a failure come after ReadyForQuery, and end nothing. So does a lone Flush.
By the same flag such a session is never shed, and keeps a restarting gateway from counting as drained.
Fix: let a message that begins no exchange leave the session idle.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    worker, sender = Session(s.urls[0]), Session(s.urls[1])
    worker.must("CREATE TABLE results (n int)", "LISTEN jobs")
    with contextlib.suppress(psycopg.DataError), worker.connection.cursor().copy("COPY results FROM STDIN") as copy:
        copy.write("1\nnot a number\n")
        time.sleep(0.5)
        copy.write("3\n")
    time.sleep(0.5)
    sender.must("NOTIFY jobs, 'next'")
    expect([it.payload for it in worker.connection.notifies(timeout=8, stop_after=1)], ["next"], what="what an idle listener heard in 8 s")
