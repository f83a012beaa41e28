"""S5: A transaction of 290 MB that has no rival fails with 40001 if a checker is killed, or their number is changed.

Promise D35 is for any size. Each of ten such transactions meets a kill of all checkers and a `scale` while its statements run,
and a further kill during its commit. They fill an empty table or one with rows, and most have also updated or deleted rows,
which are locked. SEED chooses the moments.
"""
# Slow set: takes long, takes gigabytes.
from rig import *

PIECES, ROWS_IN_A_PIECE = 29, 2_000
# What is in the table before, what the transaction does first, and how many of the old rows are left.
SHAPES = [
    (0, "SELECT 1", 0),
    (100, "SELECT 1", 100),
    (0, "UPDATE batches SET state = 'loaded'", 0),
    (100, "UPDATE batches SET state = 'loaded'; DELETE FROM archive WHERE id < -50", 50),
    (100, "ALTER TABLE batches ADD note text; UPDATE batches SET note = state; UPDATE archive SET pad = 'old'", 100),
]
seed = int(os.environ.get("SEED", 1))
rnd = random.Random(seed)


def kill_checkers(c, delay, choose):
    time.sleep(delay)
    send(signal.SIGKILL, *choose([pid for pid in c.pids("checker") if pid]))


def load(c, session, first, checkers):
    """Gives the first failure, or None."""
    killed_at, scaled_at = rnd.sample(range(PIECES), 2)
    statements = [f"INSERT INTO archive SELECT g, repeat('x', 5000) FROM generate_series({piece * ROWS_IN_A_PIECE + 1},"
                  f" {(piece + 1) * ROWS_IN_A_PIECE}) g" for piece in range(PIECES)]
    session.must("BEGIN", first)
    faults = []
    try:
        for piece, statement in enumerate(statements):
            if piece == killed_at:
                faults.append(meanwhile(kill_checkers, c, 0, list))
            if piece == scaled_at:
                faults.append(meanwhile(lambda: c.do("scale", f"--checkers={checkers}").check_returncode()))
            if session(statement) != ROWS_IN_A_PIECE:
                return f"statement {piece + 1}: {session.complaint}"
        for fault in faults:
            fault.result(300)
        faults.append(meanwhile(kill_checkers, c, rnd.random(), lambda pids: [rnd.choice(pids)]))
        return None if session("COMMIT") == -1 else f"COMMIT: {session.complaint}"
    finally:
        session("ROLLBACK")
        for fault in faults:
            fault.result(300)


with cluster() as c:
    session, outcomes = Session(c.url), []
    session.must("SET ledgerline.patient_reads = on")
    for number in range(10):
        before, first, left = SHAPES[number % len(SHAPES)]
        assert c.healthy()
        session.must("DROP TABLE IF EXISTS archive, batches", "CREATE TABLE archive (id int PRIMARY KEY, pad text)",
                     "CREATE TABLE batches (id int PRIMARY KEY, state text)", "INSERT INTO batches SELECT generate_series(1, 20), 'new'",
                     f"INSERT INTO archive SELECT -g, '' FROM generate_series(1, {before}) g")
        began = time.time()
        failure = load(c, session, first, checkers=[3, 1, 2][number % 3])
        print(f"seed {seed}, transaction {number + 1}: {failure or 'committed'} after {time.time() - began:.0f} s", flush=True)
        outcomes.append((f"transaction {number + 1}", failure or session("SELECT count(*) FROM archive"), left + PIECES * ROWS_IN_A_PIECE))
    expect_all(*outcomes)
