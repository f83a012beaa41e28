"""S3: At a gateway that was paused during a REVOKE, a role still reads the table: one statement copies the rows, and the next shows the copy.

Seen on 681fe0ad, and not on 95166280. The write goes by the lease, since it shows no row. By the next statement the gateway has heard of the REVOKE,
so that one is not deferred, and nothing confirms the lease that the write relied on.
Fix: while a transaction has an unconfirmed lease, a statement that is not deferred confirms it first. So does a commit without writes.
"""
# Slow set: depends on a race.
import random
import signal
import time

from rig import Session, cluster, expect_all, meanwhile, send

REMEMBER = "DELETE FROM own WHERE id = 1 AND (SELECT set_config('own.copy', word, false) FROM secrets WHERE id = 1) = ''"
WAYS = {
    "a table": ["INSERT INTO copies SELECT word FROM secrets WHERE id = 1", "SELECT word FROM copies"],
    "a temporary table": ["INSERT INTO scraps SELECT word FROM secrets WHERE id = 1", "SELECT word FROM scraps"],
    "a setting": [REMEMBER, "SHOW own.copy"],
    "a setting, after a commit without writes": [REMEMBER, "COMMIT", "SHOW own.copy"],
}

with cluster(journals=1, checkers=1) as c:
    admin, gateway, shown = Session(c.urls[0]), c.pids("gateway")[1], dict.fromkeys(WAYS, 0)
    admin.must("CREATE USER eve", "CREATE TABLE secrets (id int PRIMARY KEY, word text); INSERT INTO secrets VALUES (1, 'pepper')",
               "CREATE TABLE copies (word text); CREATE TABLE own (id int PRIMARY KEY); INSERT INTO own VALUES (1); GRANT ALL ON copies, own TO eve")
    for _ in range(12):
        admin.must("GRANT SELECT ON secrets TO eve")
        sessions = {Session(c.urls[1], user="eve"): way for way in random.sample([*WAYS] * 6, 6 * len(WAYS))}
        for eve in sessions:
            eve.must("CREATE TEMP TABLE scraps (word text)", "BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT FROM own WHERE id = 1", "SELECT FROM secrets WHERE id = 2")
        send(signal.SIGSTOP, gateway)
        admin.must("REVOKE SELECT ON secrets FROM eve")
        answers = {eve: meanwhile(list, map(eve, WAYS[way])) for eve, way in sessions.items()}
        time.sleep(0.1)
        send(signal.SIGCONT, gateway)
        for eve, way in sessions.items():
            shown[way] += "pepper" in answers[eve].result(30)
            eve.connection.close()
    expect_all(*[(f"sessions in which the row was shown by way of {way}", count, 0) for way, count in shown.items()])
