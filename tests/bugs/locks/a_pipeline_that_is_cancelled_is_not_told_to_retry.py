"""S5: A pipeline on a hot row that is cancelled, or passes its `statement_timeout`, is sometimes told 40001 in place of 57014.

An application's retry loop then runs again what its user has just cancelled, or what has used up its time. Nothing of the first try is committed.
With no cancel and no timeout, the same pipelines never get 40001.

Promises: D36 (a transaction that is sent as one pipeline never needs a retry by the client), D428 (a member that is cancelled gets the error), D59.

Cause (read): `Session::make_way` in crates/sql/session/src/session/run.rs turns a stop during its pause into `false`, and `replay` in
replay.rs then returns the conflict that it was about to hide.

Suggested fix: have `make_way` return the stop, and report that.

It showed in 4 runs of 4, for 1 to 11 of about 15,000 pipelines. 0.4.1 has no groups, and held once.
The controls: it holds on PostgreSQL (ON_POSTGRES=1), and with CONTROL=1, where there is no timeout.
"""
# Slow set: takes long, depends on a race.
from collections import Counter

from rig import *
from _pipelines import Wire, bind, execute

with server(gateways=2, journals=1, checkers=1) as running:
    Session(running.url).must("CREATE TABLE stock (id int PRIMARY KEY, sold int)", "INSERT INTO stock VALUES (1, 0)", "CREATE TABLE sales (id serial PRIMARY KEY, place int)",
                              "CREATE TABLE notes (stock int REFERENCES stock INITIALLY DEFERRED)")
    end = time.time() + 20

    def buy(number):
        wire, told = Wire(running.urls[number % 8 == 0]), Counter()
        if not os.environ.get("CONTROL"):
            assert wire.ask(bind(f"SET statement_timeout = {5 + 3 * number}"), execute()) == ["SET"]
        while time.time() < end:
            last = random.choice(["SELECT 1", "SELECT 1", "SELECT 1 / 0", "INSERT INTO notes VALUES (2)"])
            texts = "UPDATE stock SET sold = sold + 1 WHERE id = 1 RETURNING sold", "INSERT INTO sales (place) SELECT sold FROM stock WHERE id = 1", last
            told[wire.ask(*[bind(text) + execute() for text in texts])[-1]] += 1
        return told

    told = sum((it.result(120) for it in [meanwhile(buy, number) for number in range(40)]), Counter())
    print(dict(told))
    assert told["SELECT 1"], "nothing was sold"
    expect(told["40001"], 0, what="the pipelines that were told to retry")
