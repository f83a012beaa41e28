"""S4: a function that counts down two stocks in the order of their keys, and then stamps one of the two rows, nearly stops when several clients call it.

Promise: B11. Seen on e0bd83f0, and in 2 of 2 runs on 088d0b04, with 73 and 124 orders against 1,993 and 1,514. The cause was traced only on e0bd83f0.
The stamp locks one row, and the other's delta queues only at commit. The gateway retries unseen, so callers get no error, only waits of many seconds.
The control stamps in the same statement that counts. The verdict compares the two rates.
"""
# Expected to fail until its bug is fixed.
# Slow set: judges a time.
from rig import *

CLIENTS, SECONDS = 12, 8


def buyer(session, function, end):
    done = 0
    while time.monotonic() < end:
        main, extra = random.sample(["stalls", "circle", "parking", "poster"], 2)
        done += session(f"SELECT {function}(%s, %s)", (main, extra)) is True and time.monotonic() < end
    return done


def orders(function):
    end = time.monotonic() + SECONDS
    return sum(job.result() for job in [meanwhile(buyer, session, function, end) for session in sessions])


with server() as s:
    sessions = [Session(s.urls[number % 2], options="-c statement_timeout=10s") for number in range(CLIENTS)]
    sessions[0].must("CREATE TABLE stock (item text PRIMARY KEY, remaining numeric NOT NULL, last_sold timestamptz)",
                     "INSERT INTO stock SELECT unnest('{stalls,circle,parking,poster}'::text[]), 1000000")
    for name, also in ("control", ", last_sold = last_sold"), ("sell", ""):
        sessions[0].must(f"""CREATE FUNCTION {name}(main text, extra text) RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
            UPDATE stock SET remaining = remaining - 1 {also} WHERE item = least(main, extra);
            UPDATE stock SET remaining = remaining - 1 {also} WHERE item = greatest(main, extra);
            UPDATE stock SET last_sold = now() WHERE item = main;
            RETURN true; END $$""")
    control, sold = orders("control"), orders("sell")
    print(f"in {SECONDS} s: {control} orders in the control, and {sold} in the test")
    if sold * 4 < control:
        raise Bug(f"{sold} orders in {SECONDS} s, against {control} when the same updates lock their rows")
