"""S5: Beside a few clients whose statements differ widely in their times, a COPY of 46 MB takes a minute on idle machines.

Seen on 4b4d3a08, where 0.4.1 takes a second. The load is compared with the same load of a session whose priority is `foreground`.
Cause: their mean time swings, and one late window undoes the growth of fifteen, so the share stays at its floor.

Promises: D436.
"""
# Slow set: takes long, judges a time.
import base64

from _machines import *

MOST_TIMES_SLOWER = 3
CLIENTS = ["SELECT sum(n) FROM seats", "UPDATE seats SET n = n + 1", "SELECT n FROM seats, pg_sleep(0.1) WHERE id = 1"]


def ask(text):
    session = Session(f[0].url)
    while not is_over:
        session(text)
        time.sleep(0.01)


def load(priority):
    loader.must(f"SET statement_priority = {priority}", "BEGIN; DROP TABLE IF EXISTS pallets; CREATE TABLE pallets (id int PRIMARY KEY, filler text)")
    began = time.monotonic()
    with loader.connection.cursor().copy("COPY pallets FROM STDIN") as copy:
        copy.write(rows)
    loader.must("COMMIT")
    return time.monotonic() - began


is_over = False
with fleet(*THREE) as f:
    loader = Session(f[0].url)
    loader.must("CREATE TABLE seats (id int PRIMARY KEY, n int); INSERT INTO seats SELECT generate_series(1, 8), 0")
    jobs = [meanwhile(ask, text) for text in CLIENTS]
    rows = "".join(f"{id}\t{base64.b64encode(os.urandom(1800)).decode()}\n" for id in range(19_000))
    time.sleep(2)
    first, paced, last = [load(priority) for priority in ("foreground", "auto", "foreground")]
    is_over = True
    print(f"{paced:.1f} s, and {first:.1f} s and {last:.1f} s in the foreground")
    if paced > MOST_TIMES_SLOWER * max(first, last):
        raise Bug(f"the load took {paced:.1f} s, and {max(first, last):.1f} s in the foreground")
