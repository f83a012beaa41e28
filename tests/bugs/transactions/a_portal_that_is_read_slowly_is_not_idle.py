"""S5: `idle_in_transaction_session_timeout` ends a session between two Executes of one exchange, as pg-cursor and postgres.js send them for a cursor.

PostgreSQL starts that clock only at a ReadyForQuery.
Promise: D50 and B15.
Cause: `Conversation::run` (crates/sql/gateway/src/conversation.rs) applies `idle_timeout` to the wait for every message.
Seen in 3 of 3 runs. It holds with ON_POSTGRES=1.
"""
# Expected to fail until its bug is fixed.
from _pipelines import *

with server() as s:
    wire = Wire(s.url)
    wire.ask(bind("SET idle_in_transaction_session_timeout = '1s'"), execute())
    wire.socket.sendall(bind("BEGIN") + execute() + bind("SELECT generate_series(1, 3)") + execute(most_rows=1) + message(b"H"))
    time.sleep(2)
    try:
        told = wire.ask(execute())
    except (struct.error, ConnectionError):
        told = "connection lost"
    expect(told, ["BEGIN", "SELECT 2"])
