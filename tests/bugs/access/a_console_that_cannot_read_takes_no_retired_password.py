"""S3: While the cluster cannot be read, the console lets in a password that was changed before the outage began, and refuses the new one (K14).

The change was acknowledged 5 s earlier, in a healthy cluster. The old password works for as long as the outage lasts.
Promise: D334 (the console follows an ALTER ROLE of the password within 2 s), and D80. deploy.md admits that it keeps the last password that it saw.
Cause: a console without visitors reads the verifier once a minute, and goes by that one when its next read fails.
Seen in 3 of 3 runs, and 0.4.0 has it too. It holds with CONTROL=1, which pauses nothing.
"""
# Slow set: takes long.
from _console import *

with guarded_cluster() as (c, leaked):
    session, stores = Session(c.url, password=leaked, sslmode="require"), c.pids("storage")
    assert console_status(c, leaked) == 200
    time.sleep(12)
    session.must("ALTER ROLE ledgerline PASSWORD 'a new one'")
    time.sleep(5)
    if not os.environ.get("CONTROL"):
        send(signal.SIGSTOP, *stores)
    try:
        expect(console_status(c, leaked), 401, 503, what="the console's answer to the old password")
    finally:
        send(signal.SIGCONT, *stores)
