"""S5: Beside short statements and long reports, a count of 30,000 small rows is held back for seconds, with no fault.

Seen on a3655d89: 9.7 s here, and up to 8.4 s in every course of `tests/promises/check`. Alone, that count takes some milliseconds. Its answer is right.
Cause: it counts as long work, so it waits for the share that all long work of its gateway thread has, for up to 0.4 ms for each row after the first
thousand (`rest_left` in crates/base/governor/src/priority.rs). A possible fix is to limit what rows alone allow to a second.

Promises: B6.
"""
# Slow set: takes long, judges a time.
from _machines import *

LIMIT, SECONDS, REPORTS = 2, 20, 12


def repeat(text, rest=0):
    """Gives the longest time that it took."""
    session, longest = Session(f[0].url), 0
    while time.monotonic() < end:
        began = time.monotonic()
        session.must(text)
        longest = max(longest, time.monotonic() - began)
        time.sleep(rest)
    return longest


with fleet(*THREE, tuning=["--gateway-threads=1", "--gateway-cache=0"]) as f:
    Session(f[0].url).must("CREATE TABLE seats (id int PRIMARY KEY, n int); INSERT INTO seats VALUES (1, 0)",
                           "CREATE TABLE fans (id int PRIMARY KEY); INSERT INTO fans SELECT generate_series(1, 30000)")
    end = time.monotonic() + SECONDS
    for _ in range(4):
        meanwhile(repeat, "UPDATE seats SET n = n + 1 WHERE id = 1", 0.002)
    for _ in range(REPORTS):
        meanwhile(repeat, "SET statement_timeout = '1min'; SELECT count(md5(one.id || '' || other.id)) FROM fans one, generate_series(1, 500) other (id)")
    longest = repeat("SELECT (SELECT count(*) FROM fans), (SELECT sum(id) FROM fans WHERE id <= 1000), n FROM seats", 0.2)
    print(f"the slowest count took {longest:.2f} s")
    if longest > LIMIT:
        raise Bug(f"a count of 30,000 rows took {longest:.1f} s")
