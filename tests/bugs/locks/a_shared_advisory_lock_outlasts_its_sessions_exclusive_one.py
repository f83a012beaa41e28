"""S5: a shared advisory lock that a transaction takes under its session's exclusive one stays exclusive once the session has unlocked.

Seen on 782cca0b. It must be shared from then on, last as long as any other, and never queue behind those who wait for the session.
"""
from rig import *
from _scenes import until

LOCK, SHARE, UNLOCK = (f"SELECT pg_advisory_{what}(1)" for what in ("lock", "xact_lock_shared", "unlock"))
NOBODY, SHARERS, ALL = (False, False), (True, False), (True, True)

with server() as s:
    a, b, c = Session(s.urls[0]), Session(s.urls[1]), Session(s.url)
    a.must("SET lock_timeout = '20s'")

    def admitted():
        return c("SELECT pg_try_advisory_xact_lock_shared(1)"), c("SELECT pg_try_advisory_xact_lock(1)")

    def waits(text):
        waiting = b.waiting(text, 0.02)
        assert until(lambda: c("SELECT count(*) > 0 FROM pg_locks WHERE NOT granted"), True, 20)
        return waiting

    seen = []
    for steps, wanted in [
        ([SHARE], NOBODY),
        ([SHARE, UNLOCK], SHARERS),
        ([SHARE, "SAVEPOINT s", UNLOCK, "ROLLBACK TO s"], SHARERS),
        ([SHARE, "SAVEPOINT s", SHARE, UNLOCK, "ROLLBACK TO s"], SHARERS),
        (["SAVEPOINT s", SHARE, UNLOCK, "ROLLBACK TO s"], ALL),
        ([SHARE, "SELECT pg_advisory_xact_lock(1)", UNLOCK], NOBODY),
        ([SHARE, UNLOCK, LOCK], NOBODY),
        ([SHARE, UNLOCK, LOCK, UNLOCK], SHARERS),
    ]:
        a.must(LOCK, "BEGIN", *steps)
        seen.append((str(steps), admitted(), wanted))
        a.must("COMMIT", "SELECT pg_advisory_unlock_all()")
        seen.append((f"after {steps}", admitted(), ALL))

    a.must(LOCK, "BEGIN")
    sharer = waits("SELECT 1 FROM pg_advisory_xact_lock_shared(1)")
    a.must(SHARE, UNLOCK)
    seen.append(("a sharer who was waiting", sharer.result(20), 1))
    a.must("COMMIT")

    for before, after in ([], [SHARE]), ([SHARE], []):
        a.must(LOCK, "BEGIN", *before)
        rival = waits("SELECT 1 FROM pg_advisory_xact_lock(1)")
        a.must(*after, UNLOCK, LOCK, UNLOCK)
        seen.append(("that an exclusive rival is done early", rival.done(), False))
        a.must("COMMIT")
        seen.append(("an exclusive rival", rival.result(20), 1))
    expect_all(*seen)
