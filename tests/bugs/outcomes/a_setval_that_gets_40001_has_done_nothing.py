"""S5: A `setval` whose commit is in doubt during an outage gets 40001, and not 40003, although it takes effect. Numbers then repeat for a client that was told that nothing was done.

Promises: D4 ("40001 … mean that nothing was done"), and promise 5 of docs/promises.md ("never … applied after it was reported as failed").
In PostgreSQL too a `setval` outlasts a later error of its transaction. But here it is the call itself that fails, with the code for "not done".

Cause: `Services::aside_noting_doubt` turns `OutcomeUnknown` into `Unavailable("a commit")`, which is 40001, and `setval` (context/src/sequence.rs)
neither settles the doubt nor reports it. That is harmless for a reservation of numbers, but here the helper's commit is the statement's effect.

The journals are paused for 9 s while sessions set their sequences back. It needs a commit to be under way just then, and showed in
the first round of 3 runs of 3. 0.4.0 held in 2 runs of 2, probably since a commit there does not wait for a journal to keep its cut.
With CONTROL=1 nothing is paused.
"""
# Slow set: takes long, depends on a race.
from rig import *

SESSIONS, ROUNDS = 24, 3


def count_down(session, name, value):
    """Gives the last value that was confirmed, and what the call after it got."""
    while not is_over and (said := session(f"SELECT setval('{name}', {value - 1000})")) == value - 1000:
        value -= 1000
    return value, None if said == value else said


with cluster() as c:
    other, journals = Session(c.urls[1]), c.pids("journal")
    for turn in range(ROUNDS):
        names, is_over = [f"s{turn}_{n}" for n in range(SESSIONS)], False
        other.must(*(f"CREATE SEQUENCE {name} START {10**9 + 1}" for name in names))
        calls = [meanwhile(count_down, Session(c.url), name, 10**9) for name in names]
        time.sleep(1)
        if not os.environ.get("CONTROL"):
            send(signal.SIGSTOP, *journals)
            time.sleep(9)
            send(signal.SIGCONT, *journals)
        is_over = True
        assert c.healthy()
        time.sleep(2)
        ends = [(*call.result(), other(f"SELECT nextval('{name}')")) for name, call in zip(names, calls)]
        assert all(isinstance(drawn, int) for *_, drawn in ends), ends
        if wrong := [(value, said, drawn) for value, said, drawn in ends if said in ("40001", None) and drawn <= value]:
            value, said, drawn = wrong[0]
            raise Bug(f"{len(wrong)} of {SESSIONS} sequences went back: one was set to {value}, the next setval got {said}, and nextval then gave {drawn}")
