"""S1: A column with a volatile default that is added beside writers is computed in their sessions, so some old rows get a time that is nine hours off.

Every row that a writer touches during the rewrite gets that writer's time zone, `current_user` and `current_setting`. No statement reports anything.
In PostgreSQL all old rows get the values of the session that runs ALTER TABLE. docs/sql/schema.md says that a column which is computed by
"a cast that depends on the session" cannot be rewritten beside writers, and fails. Failing so is enough.
Promises: D278, D53 and D50. No fault, default settings.
Cause: `can_succeed` (crates/sql/ddl/src/rewrite.rs) asks for an immutable value unless the column `is_added`, and `add_copies`
(crates/sql/executor/src/write/mirror.rs) computes it in the writer's context.
Seen in 3 of 3 runs. Control: it holds with CONTROL=1, where the writer has the migration's settings, and on PostgreSQL.
"""
# Slow set: depends on a race.
from rig import *

COLUMNS = {
    "seen timestamp DEFAULT clock_timestamp()": "seen > localtimestamp + interval '1 hour'",
    "code text DEFAULT current_setting('app.region') || '-' || gen_random_uuid()": "code NOT LIKE 'eu-%'",
}

with server() as s:
    a, b, done, cases = Session(s.urls[0]), Session(s.urls[1]), threading.Event(), []
    a.must("CREATE TABLE orders (id int PRIMARY KEY, note int)", "INSERT INTO orders SELECT generate_series(0, 9999)")
    for session in a, b:
        session.must("SET timezone = 'UTC'", "SET app.region = 'eu'")
    if not os.environ.get("CONTROL"):
        b.must("SET timezone = 'Asia/Tokyo'", "SET app.region = 'jp'")

    def write():
        turn = 0
        while not done.is_set():
            turn += 1
            b(f"UPDATE orders SET note = {turn} WHERE id = {turn % 10000}")

    writer = meanwhile(write)
    time.sleep(0.3)
    for column, is_wrong in COLUMNS.items():
        if a(f"ALTER TABLE orders ADD {column}") != "40001":
            cases.append((f"wrong rows after ADD {column}", a(f"SELECT count(*) FROM orders WHERE {is_wrong}"), 0))
    done.set()
    writer.result(30)
    expect_all(*cases)
