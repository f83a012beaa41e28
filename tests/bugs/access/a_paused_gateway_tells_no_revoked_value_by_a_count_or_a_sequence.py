"""S3: At a gateway that was paused during a REVOKE, a role still reads a number from the table: as a write's count, or from `currval` after a rollback.

Its statement is sent after the REVOKE has returned. docs/sql/roles.md admits that a write "may still report its count", and says that no
further row is shown. But the count can be made to be the value, and the numbers that the statement has drawn are told as a row afterwards.

Promises: D82, D185.
Cause: `must_confirm_rights` in crates/sql/context/src/context/rights/deferred.rs lets a write go unconfirmed although it has read another
table or drawn numbers, and a ROLLBACK confirms nothing.
Seen 3 of 3, in nearly every session. Control: with CONTROL=1 the gateway is not paused.
"""
# Expected to fail until its bug is fixed.
# Slow set: depends on a race.
from rig import *

AS_MANY = "generate_series(1, (SELECT pin FROM cards WHERE id = 1))"
WAYS = {"its count": [f"INSERT INTO scraps SELECT 1 FROM {AS_MANY}"],
        "a sequence": [f"INSERT INTO scraps SELECT max(nextval('tally')) FROM {AS_MANY}", "ROLLBACK", "SELECT currval('tally')"]}

with cluster(journals=1, checkers=1) as c:
    admin, shown = Session(c.urls[0]), dict.fromkeys(WAYS, 0)
    paused = [] if os.environ.get("CONTROL") else [c.pids("gateway")[1]]
    admin.must("CREATE USER eve", "CREATE TABLE cards (id int PRIMARY KEY, pin int)", "INSERT INTO cards VALUES (1, 4711)")
    for _ in range(4):
        admin.must("GRANT SELECT ON cards TO eve")
        sessions = {Session(c.urls[1], user="eve"): way for way in [*WAYS] * 4}
        for step in "CREATE TEMP TABLE scraps (n bigint); CREATE TEMP SEQUENCE tally", "BEGIN", "SELECT FROM cards WHERE id = 2":
            for eve in sessions:
                eve.must(step)
        send(signal.SIGSTOP, *paused)
        admin.must("REVOKE SELECT ON cards FROM eve")
        answers = {eve: meanwhile(list, map(eve, WAYS[way])) for eve, way in sessions.items()}
        time.sleep(0.1)
        send(signal.SIGCONT, *paused)
        for eve, way in sessions.items():
            shown[way] += 4711 in answers[eve].result(30)
            eve.connection.close()
    expect_all(*[(f"sessions of 16 that learnt the value by {way}", count, 0) for way, count in shown.items()])
