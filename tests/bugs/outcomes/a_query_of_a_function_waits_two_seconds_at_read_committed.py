"""S5: Under PostgreSQL's READ COMMITTED, a query that calls a volatile function waits 2 s anew for each statement of the function.

It breaks B6 and D203: a query's 2 s cover all its waiting for the snapshot, the catalog and storage. This one reads four rows by key.
Functions are volatile unless they say otherwise. With the sequencer back after 1.5 s and the stores still away, 40001 comes after 3.5 s.
If the two keep stalling in turn, the answer comes after over 10 s. No answer is wrong.

Cause: `take_fresh_snapshot` (crates/commit/transaction/src/state/read_committed.rs) asks with `Duration::ZERO`, and then sets
`state.waited` to that wait alone. So all that the client's statement has waited is forgotten.

Seen in every run, and on 0.4.0 too. With CONTROL=1 the database keeps the default level, and 40001 comes within 2 s.
"""
# Slow set: takes long, judges a time.
from rig import *

with cluster(gateways=1, gateway_cache=0) as c:
    if not os.environ.get("CONTROL"):
        Session(c.url).must("ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql'")
    one = Session(c.url)
    step = "SELECT next INTO id FROM links WHERE k = id;"
    one.must("CREATE TABLE links (k int PRIMARY KEY, next int)", "INSERT INTO links SELECT g, g + 1 FROM generate_series(1, 9) g",
             f"CREATE FUNCTION follow() RETURNS int LANGUAGE plpgsql AS $$ DECLARE id int := 1; BEGIN {step * 4} RETURN id; END $$")
    assert one("SELECT follow()") == 5
    paused, other = c.pids("sequencer"), c.pids("storage")
    send(signal.SIGSTOP, *paused)
    time.sleep(0.05)
    began = time.monotonic()
    read = meanwhile(lambda: (one("SELECT follow()"), time.monotonic() - began))
    while not read.done() and time.monotonic() < began + 30:
        time.sleep(1.5)
        send(signal.SIGSTOP, *other)
        time.sleep(0.02)
        send(signal.SIGCONT, *paused)
        paused, other = other, paused
    send(signal.SIGCONT, *paused)
    answer, took = read.result(30)
    print(f"{answer!r} after {took:.2f} s")
    expect(answer, 5, "40001")
    if took > 2.5:
        raise Bug(f"a query of four rows waited for {took:.1f} s")
