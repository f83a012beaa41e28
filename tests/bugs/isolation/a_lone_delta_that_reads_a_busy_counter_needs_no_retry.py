"""S5: a single statement whose delta also reads a busy counter fails with 40001 after about three seconds, and hardly ever commits.

Examples are `SET held = held + 1 WHERE held + 1 <= remaining`, and a checkout in a routine that reads the stock before it lowers it. Eight
clients that lower the same stock are enough, with no fault and no overload.
Promise: D36 (a single statement never needs a retry), and B11.
Cause: each try is a delta again, which takes no lock, so its read is stale at COMMIT. `rebase_on` (crates/commit/transaction/src/commit.rs) queues
only in a mode that other deltas share, a routine's query takes no hint, and `back_off` (crates/sql/context/src/services.rs) gives up after 64 tries.
Seen in 3 of 3 runs. It holds with ON_POSTGRES=1, and with CONTROL=1, in which RETURNING makes the updates ordinary ones.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long, depends on a race.
from _crowd import *

CONTROL = bool(os.environ.get("CONTROL"))


def failures_of(statement):
    answers = repeat(s, [sending(statement)] + [sending("UPDATE events SET remaining = remaining - 1 WHERE id = 1")] * 8, 6)[0]
    print(f"  {statement}: {dict(answers)}")
    return answers["40001"]


with server() as s:
    Session(s.url).must(
        "CREATE TABLE events (id int PRIMARY KEY, remaining int CHECK (remaining >= 0), held int)",
        "INSERT INTO events VALUES (1, 100000000, 0)",
        f"""CREATE FUNCTION buy(event int) RETURNS int LANGUAGE plpgsql AS $$
            DECLARE stock int;
            BEGIN
                SELECT remaining INTO stock FROM events WHERE id = event;
                IF stock < 1 THEN RETURN 0; END IF;
                UPDATE events SET remaining = remaining - 1 WHERE id = event {'RETURNING remaining INTO stock' * CONTROL};
                RETURN 1;
            END $$""",
    )
    expect_all(
        ("failures of a hold", failures_of("UPDATE events SET held = held + 1 WHERE id = 1 AND held + 1 <= remaining" + " RETURNING held > 0" * CONTROL), 0),
        ("failures of a routine's checkout", failures_of("SELECT buy(1)"), 0),
    )
