"""S5: a pipeline or a script that fetches from an earlier transaction's cursor, or closes it, gets 40001 with no fault.

Seen on 782cca0b. A second run must fetch the same rows, and leave the cursor just behind them. Also, FETCH from a bound write must write once.
"""
from rig import *
from _pipelines import *


def run(*texts):
    return b"".join(bind(text) + execute() for text in texts)


HELD = run("BEGIN", "DECLARE held CURSOR WITH HOLD FOR SELECT generate_series(1, 9)", "MOVE 1 held", "COMMIT")
REST = run("MOVE ALL held")

with server() as s:
    seen = []
    for what, messages, ending, last in [
        ("an Execute", execute("held", 3), REST, "MOVE 5"),
        ("a FETCH", run("FETCH 3 held"), REST, "MOVE 5"),
        ("a FETCH to the end", run("FETCH ALL held"), REST, "MOVE 0"),
        ("a CLOSE", run("FETCH 3 held", "CLOSE held"), REST, "34000"),
        ("a Close", execute("held", 3) + close("held"), REST, "34000"),
        ("a name that is used again", close("held") + bind("VALUES (1), (2)", "held") + execute("held", 1), REST, "MOVE 1"),
    ]:
        told, _ = beside_rival(s, HELD, run(NOTE), messages, run(FREE), ending)
        seen.append((what, told[-2:], ["UPDATE 1", last]))
    told, _ = beside_rival(s, HELD, message(b"Q", f"{NOTE}; FETCH 3 held; {FREE}; MOVE ALL held\0".encode()))
    seen.append(("a script", told[-3:], ["FETCH 3", "UPDATE 1", "MOVE 5"]))

    adding = bind("INSERT INTO notes VALUES (7), (8), (9) RETURNING seat", "adding")
    told, _ = beside_rival(s, adding, run("FETCH 1 adding", FREE, "MOVE ALL adding"))
    seen.append(("a bound write", told, ["FETCH 1", "UPDATE 1", "MOVE 2"]))
    seen.append(("its rows", Session(s.url)("SELECT count(*) FROM notes"), 3))
    for text in "WITH gone AS (DELETE FROM notes RETURNING seat) TABLE gone", "SHOW TimeZone":
        seen.append((text, Wire(s.url).ask(bind(text, "bound"), run("FETCH 1 bound")), ["FETCH 1"]))
    seen.append(("the rows that are left", Session(s.url)("SELECT count(*) FROM notes"), 0))
    expect_all(*seen)
