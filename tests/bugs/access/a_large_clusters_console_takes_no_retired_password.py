"""S3: In a cluster of over 33 machines, the console lets in a password that was changed before an outage, for as long as that lasts.

Promise: D334. Cause: such a console reads the password only every 60 ms for each machine, and went by the last one that it saw.
"""
# Slow set: takes long, depends on a race.
from _console import *

with guarded_cluster(checkers=18) as (c, leaked):
    session, stores = Session(c.url, password=leaked, sslmode="require"), c.pids("storage")
    assert console_status(c, leaked) == 200
    session.must("ALTER ROLE ledgerline PASSWORD 'a new one'")
    time.sleep(1)
    send(signal.SIGSTOP, *stores)
    try:
        time.sleep(2.1)  # A healthy console too may take an old password for 2 s.
        expect(console_status(c, leaked), 401, 503, what="the console's answer to the old password")
    finally:
        send(signal.SIGCONT, *stores)
    while console_status(c, "a new one") != 200:
        time.sleep(1)
    send(signal.SIGSTOP, *stores)
    try:
        time.sleep(2.1)
        expect(console_status(c, "a new one"), 200, what="the console's answer to the present password")
    finally:
        send(signal.SIGCONT, *stores)
