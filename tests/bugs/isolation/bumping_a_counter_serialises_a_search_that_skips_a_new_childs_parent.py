"""S2: Two transactions that each bump one counter still both commit, and leave two carts, if the row was skipped on account of a new child, or in the bump's own statement.

These are variants of bumping_a_counter_serialises_a_search_that_skips_a_held_row, at the default level and with no fault.
1. The first request bumps and only inserts a line of the cart. The second bumps, skips the cart (FOR UPDATE meets the child's lock), makes another, and commits first.
2. The second request bumps and searches in one statement: WITH bumped AS (UPDATE ... RETURNING id) SELECT ... FOR UPDATE SKIP LOCKED. Either order of commits.

Promise: D25, and docs/isolation.md: "If that search skipped a locked row after the delta ... only the first to commit succeeds."
Cause (read): 1. `turns_not_taken` in state/held_by_others.rs looks at turns only if `queue_entries.has_locks()`, and a parent's shared lock is a hint, although it makes
SKIP LOCKED skip and NOWAIT fail. 2. `note_skip` takes `writes.mark()`, and the delta of a write in WITH is not yet among the writes then.
Seen: in every run. 3c6d0995 has it too.
Control: ON_POSTGRES=1 holds. So does CONTROL=1, where the first request locks the cart FOR UPDATE and the bump is a statement of its own.
"""
from rig import *

BUMP = "UPDATE customers SET version = version + 1 WHERE id = 1"
LOCK = "SELECT FROM carts WHERE id = 1 FOR UPDATE"
APART = [BUMP, "SELECT id FROM carts WHERE customer = 1 LIMIT 1 FOR UPDATE SKIP LOCKED"]
TOGETHER = [f"WITH bumped AS ({BUMP} RETURNING id) SELECT carts.id FROM bumped JOIN carts ON customer = bumped.id FOR UPDATE OF carts SKIP LOCKED"]
CASES = [("a new line", "INSERT INTO lines VALUES (1, 1)", APART), ("a search in the bump's statement", LOCK, TOGETHER)]


def find_or_create(session, steps):
    session.must("BEGIN")
    if [session(step) for step in steps][-1] is None:
        session("INSERT INTO carts VALUES (2, 1)")
    return session("COMMIT")


with server(journals=1) as s:
    first, second, cases = Session(s.urls[0]), Session(s.urls[1]), []
    for place, (what, held, steps) in enumerate(CASES):
        if os.environ.get("CONTROL"):
            held, steps = LOCK, APART
        first.must(f"CREATE SCHEMA s{place}", f"SET search_path = s{place}", "CREATE TABLE customers (id int PRIMARY KEY, version int NOT NULL)", "INSERT INTO customers VALUES (1, 0)",
                   "CREATE TABLE carts (id int PRIMARY KEY, customer int NOT NULL)", "INSERT INTO carts VALUES (1, 1)", "CREATE TABLE lines (id int PRIMARY KEY, cart int REFERENCES carts)")
        second.must(f"SET search_path = s{place}")
        first.must("BEGIN", BUMP, held)
        overlapping = meanwhile(find_or_create, second, steps)
        time.sleep(1)
        if "40001" not in (first("COMMIT"), overlapping.result(30)):
            cases.append((f"the carts after {what}, when both have committed", first.rows("SELECT id FROM carts ORDER BY id"), [(1,)]))
    expect_all(*cases)
