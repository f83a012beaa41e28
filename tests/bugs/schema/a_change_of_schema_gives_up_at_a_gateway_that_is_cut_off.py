"""S4: On 8710be1a, a change of schema at a gateway that is cut off has no answer for over a minute.

Each of its steps is tried again after 15 timeouts, and the steps nest and follow each other. Some statements here are under way when the cut comes, and the others begin after it.
"""
# Slow set: takes long.
import time

from _namespaces import fleet
from rig import Session, expect_all, meanwhile

PATIENCE = 40
CHANGES = ["ALTER TABLE {0} ALTER v TYPE bigint USING v + 1", "CREATE INDEX ON {0} (v)", "REINDEX TABLE {0}", "ALTER TABLE {0} ADD CHECK (v > 0)",
           "TRUNCATE {0}; INSERT INTO {0} SELECT n, n FROM generate_series(1, 50000) n", "CREATE TABLE {0}_copy AS TABLE {0}; DROP TABLE {0}_copy",
           "REFRESH MATERIALIZED VIEW {0}_view", "ALTER TABLE {0} ADD s serial; ALTER TABLE {0} DROP s", "VACUUM {0}"]
CORE = "sequencer = 1, journal = 1, checker = 1, storage = 1"


def repeat_until_it_fails(session, text):
    while isinstance(answer := session(text), int) or not cuts:
        pass
    return answer


with fleet(f"gateway = 1, {CORE}", f"router = 1, {CORE}", f"router = 1, {CORE}", "gateway = 1") as f:
    cuts, changes = [], {}
    texts = [change.format(f"t{n}") for n, change in enumerate(CHANGES * 2)]
    for n in range(len(texts)):
        Session(f.urls[0]).must(f"CREATE TABLE t{n} (id int PRIMARY KEY, v int); INSERT INTO t{n} SELECT n, n FROM generate_series(1, 30000) n",
                                f"CREATE MATERIALIZED VIEW t{n}_view AS SELECT id FROM t{n}")
    for n, (text, session) in enumerate([(text, Session(f.urls[3])) for text in texts]):
        if n == len(CHANGES):
            time.sleep(2)
            f.drop(f.hosts[3:], f.hosts[:3])
            f.drop(f.hosts[:3], f.hosts[3:])
            cuts.append(time.monotonic())
        changes[text] = meanwhile(repeat_until_it_fails, session, text)
    while time.monotonic() < cuts[0] + PATIENCE and not all(it.done() for it in changes.values()):
        time.sleep(0.1)
    print(f"waited for {time.monotonic() - cuts[0]:.1f} s")
    expect_all(*[(text, it.result() if it.done() else "no answer", "40001", "40003") for text, it in changes.items()])
