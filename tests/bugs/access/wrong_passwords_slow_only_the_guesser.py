"""S3: 478 wrong passwords in 3 s were not slowed, in SQL or at the console.

A right guess must be as late as a wrong one, or a guesser would hang up and not wait. Others are judged by coming in while the guesser waits.
"""
from _console import *


def timed(attempt, *arguments):
    began = time.monotonic()
    return attempt(*arguments), time.monotonic() - began


def judge(enters):
    guesses = [timed(enters, "ann", f"guess {n}") for n in range(6)]
    right = meanwhile(timed, enters, "ann", "secret")
    other_user, has_passed = enters("bob", "secret"), not right.done()
    return [("the guesses", [it[0] for it in guesses], [False] * 6),
            ("whether the last three were late", [it[1] >= least for it, least in zip(guesses[3:], (0.25, 0.5, 1))], [True] * 3),
            ("another user meanwhile", (other_user, has_passed), (True, True)),
            ("the right password, and whether it was late", (right.result()[0], right.result()[1] >= 1), (True, True)),
            ("whether the quickest of the next logins was late", min(timed(enters, "ann", "secret")[1] for _ in range(3)) >= 1, False)]


with guarded_cluster() as (c, password):
    Session(c.url, password=password).must(*(f"CREATE USER {it} PASSWORD 'secret' IN ROLE pg_monitor" for it in ("ann", "bob")))
    console = meanwhile(judge, lambda user, password: console_login(c, user, password) == 200)
    expect_all(*judge(lambda user, password: login(c.url, user=user, password=password) == user),
               *((f"at the console, {what}", *rest) for what, *rest in console.result()))
