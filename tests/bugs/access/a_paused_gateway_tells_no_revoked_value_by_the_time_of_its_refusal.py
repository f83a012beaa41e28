"""S3: At a gateway that was paused during a REVOKE, each open session of the role can learn one bit of a row, from how long its refusal takes.

Promises: D82, D185.
Cause: a later statement of a transaction runs while the gateway asks about its rights (crates/sql/context/src/context/rights/deferred.rs).
A fix: ask before it runs, which costs every such query a round trip.
Control: with CONTROL=1 the gateway is not paused.
"""
# Slow set: depends on a race.
from rig import *

GUESS = "SELECT count(*) FROM (SELECT generate_series(1, (SELECT (pin = {})::int * 2000000000 FROM cards WHERE id = 1))) many".format


def is_slow(session, text):
    began = time.monotonic()
    session(text)
    return time.monotonic() - began > 2.5


with cluster(journals=1, checkers=1) as c:
    admin, heard = Session(c.urls[0]), {4711: set(), 1234: set()}
    paused = [] if os.environ.get("CONTROL") else [c.pids("gateway")[1]]
    admin.must("CREATE USER eve", "CREATE TABLE cards (id int PRIMARY KEY, pin int)", "INSERT INTO cards VALUES (1, 4711)")
    for _ in range(3):
        admin.must("GRANT SELECT ON cards TO eve")
        sessions = {Session(c.urls[1], user="eve"): guess for guess in [*heard] * 2}
        for eve in sessions:
            eve.must("BEGIN", "SELECT FROM cards WHERE id = 2", "SET statement_timeout = '3s'")
        send(signal.SIGSTOP, *paused)
        admin.must("REVOKE SELECT ON cards FROM eve")
        answers = {eve: meanwhile(is_slow, eve, GUESS(guess)) for eve, guess in sessions.items()}
        time.sleep(0.1)
        send(signal.SIGCONT, *paused)
        for eve, guess in sessions.items():
            heard[guess].add(answers[eve].result(30))
            eve.connection.close()
    expect(heard[4711], heard[1234], what="whether a right guess takes long, as against a wrong one")
