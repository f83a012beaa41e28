"""S5: A query of a sequence, of `pg_sequences` or of `pg_current_wal_lsn()`, or a plain `EXPLAIN`, gets a second 2 s after an earlier wait, so its 40001 comes after up to 4 s.

Promises: B6, D203 ("A query's 2 s cover all its waiting for the snapshot, the catalog and storage"). No answer is wrong.

One role stalls for 1.5 s, and another for longer, as in an outage from which they come back one by one. A query of a table ends after 1.95 s.
These end after 3.45 s. Each reads one row at most.

Cause, by reading: they go on in a helper transaction whose clock starts at zero, because it is not given to `Transaction::delegate`.
See `Services::aside` in `sequence::last_values` and `shown_position`, `Services::current_lsn`, and `explain::foresee`. A request to a sequence's
owner has a whole `read_timeout` of its own too (`transaction/src/sequences.rs`, `tick`). `pg_replication_slots` was seen late as well.

It showed in every run, and 0.4.0 has it too. With CONTROL=1 the first stall is left out, and all end within 2 s.
"""
# Slow set: takes long, judges a time.
from rig import *

FIRST_STALL, LIMIT = 1.5, 2.2  # The limit has some room for a busy machine.
TABLE = "SELECT v FROM t WHERE k = 1"
SEQUENCES = ["SELECT last_value FROM s", "SELECT last_value FROM pg_sequences"]
ROUNDS = [("sequencer", "storage", [TABLE, *SEQUENCES, "EXPLAIN SELECT * FROM t WHERE v = 1 AND w = 2"]),
          ("sequencer", "checker", [TABLE, *SEQUENCES]),
          ("storage", "sequencer", [TABLE, "SELECT v, pg_current_wal_lsn() FROM t WHERE k = 1"])]


def timed(session, query):
    began = time.monotonic()
    return session(query), time.monotonic() - began


with cluster(gateways=1, gateway_cache=0) as c:
    Session(c.url).must("CREATE TABLE t (k int PRIMARY KEY, v int, w int)", "CREATE INDEX ON t (v)", "CREATE INDEX ON t (w)",
                        "INSERT INTO t SELECT g, g, g FROM generate_series(1, 900) g", "CREATE SEQUENCE s", "SELECT nextval('s')",
                        "ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql'")
    late = []
    for first, second, queries in ROUNDS:
        assert c.healthy()
        brief, lasting = [] if os.environ.get("CONTROL") else c.pids(first), c.pids(second)
        sessions = [Session(c.url) for _ in queries]
        for session in sessions:
            if first == "storage":  # Its snapshot comes before the stalls.
                session.must("BEGIN ISOLATION LEVEL REPEATABLE READ")
            session.must("SELECT v FROM t WHERE k = 2")
        time.sleep(0.3)
        send(signal.SIGSTOP, *brief, *lasting)
        time.sleep(0.02)
        reads = [meanwhile(timed, *pair) for pair in zip(sessions, queries)]
        time.sleep(FIRST_STALL)
        send(signal.SIGCONT, *brief)
        time.sleep(3)
        send(signal.SIGCONT, *lasting)
        for query, read in zip(queries, reads):
            answer, took = read.result()
            print(f"{first}, then {second}: {answer!r} after {took:.2f} s: {query}")
            late += [query] * (took > LIMIT)
    if late:
        raise Bug(f"{len(late)} reads waited for over {LIMIT} s, the first being {late[0]}")
