"""S5: `transaction_timeout` and `idle_session_timeout` are refused, so nothing ends a transaction that keeps busy, or a forgotten connection."""
from rig import *

with cluster(gateways=1, journals=1, checkers=1, storage_memory=128) as c:
    def session(*texts):
        made = Session(c.url)
        made.must(*texts)
        return made

    rival = session("CREATE TABLE seats (id int PRIMARY KEY)", "INSERT INTO seats VALUES (1)")
    limit = "SET transaction_timeout = '3s'"
    holder = session(limit, "BEGIN", "INSERT INTO seats VALUES (2)", "SELECT FROM seats WHERE id = 1 FOR UPDATE")
    sleeper, stepper = meanwhile(session(limit), "SELECT pg_sleep(60)"), meanwhile(session(limit), "BEGIN;" + "SELECT pg_sleep(0.5);" * 120)
    between = session(limit, "BEGIN", "SELECT 1", "COMMIT")
    idler, listener = session("SET idle_session_timeout = '1s'"), session("LISTEN sales", "SET idle_session_timeout = '1s'")
    in_transaction = session("BEGIN; SET idle_session_timeout = '1s'")
    expect(meanwhile(rival, "SELECT id FROM seats WHERE id = 1 FOR UPDATE").result(30), 1, what="the wait for the idle holder")
    time.sleep(2)

    def last_word(it):
        it("SELECT 1")
        return it.complaint

    expect_all(("a long statement", sleeper.result(30), "25P04"), ("many short ones", stepper.result(30), "25P04"),
               ("the holder is told", "transaction timeout" in last_word(holder), True), ("its rows", rival("SELECT count(*) FROM seats"), 1),
               ("a session between transactions", between("SELECT 1"), 1), ("one that idles in a transaction", in_transaction("SELECT 1"), 1),
               ("idle sessions are told", ["idle-session timeout" in last_word(it) for it in (idler, listener)], [True, True]))
