"""S3: At a gateway that was paused during a REVOKE, a role copies a row under a deferred foreign key, and reads it in the error of SET CONSTRAINTS.

Seen on 5a00c235. That statement runs the checks without confirming the lease that the write relied on.
"""
# Slow set: depends on a race.
import signal
import time

from rig import Session, cluster, expect, meanwhile, send

with cluster(journals=1, checkers=1) as c:
    admin, gateway = Session(c.urls[0]), c.pids("gateway")[1]
    admin.must("CREATE USER eve", "CREATE TABLE secrets (id int PRIMARY KEY, word text); INSERT INTO secrets VALUES (1, 'pepper')",
               "CREATE TABLE words (word text PRIMARY KEY); CREATE TABLE copies (word text REFERENCES words INITIALLY DEFERRED); GRANT ALL ON copies TO eve")
    for _ in range(6):
        admin.must("GRANT SELECT ON secrets TO eve")
        eve = Session(c.urls[1], user="eve")
        eve.must("BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT FROM secrets WHERE id = 2")
        send(signal.SIGSTOP, gateway)
        admin.must("REVOKE SELECT ON secrets FROM eve")
        copied = meanwhile(eve, "INSERT INTO copies SELECT word FROM secrets WHERE id = 1")
        time.sleep(0.1)
        send(signal.SIGCONT, gateway)
        expect(eve("SET CONSTRAINTS ALL IMMEDIATE") if copied.result(30) == 1 else copied.result(), "42501")
        eve.connection.close()
