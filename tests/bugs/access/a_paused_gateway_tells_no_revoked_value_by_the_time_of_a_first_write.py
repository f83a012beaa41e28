"""S3: At a gateway that was paused during a REVOKE, a lone UPDATE runs on the row before it is refused, so its time tells one bit.

Promises: D82, D185. Cause: at a tentative snapshot, a statement got its rows before the fresh snapshot had come.
"""
# Slow set: depends on a race.
from rig import *

GUESS = "UPDATE cards SET uses = (SELECT count(*) FROM (SELECT generate_series(1, (pin = {})::int * 2000000000)) many) WHERE id = 1".format

with cluster(journals=1, checkers=1) as c:
    admin, heard = Session(c.urls[0]), set()
    admin.must("CREATE USER eve", "CREATE TABLE cards (id int PRIMARY KEY, pin int, uses int)", "INSERT INTO cards VALUES (1, 4711)")
    gateway = c.pids("gateway")[1]
    for _ in range(3):
        admin.must("GRANT ALL ON cards TO eve")
        eve = Session(c.urls[1], user="eve")
        eve.must("SET statement_timeout = '3s'", *[GUESS(1234)] * 3)
        send(signal.SIGSTOP, gateway)
        admin.must("REVOKE ALL ON cards FROM eve")
        answer = meanwhile(eve, GUESS(4711))
        time.sleep(0.1)
        send(signal.SIGCONT, gateway)
        heard.add(answer.result(30))
    expect(heard, {"42501"}, what="the errors for a right guess")
