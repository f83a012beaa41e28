"""S2: After a restart has cut off `ADD CONSTRAINT`, its retry is told that the constraint exists, and within half a minute the constraint is removed in silence.

Promises: D51 (a change of schema is atomic), B8, and the sense of D277. A migration that is safe to repeat, by
`EXCEPTION WHEN duplicate_object` or by a look at `pg_constraint`, reports success. The unfinished UNIQUE even has `convalidated`.
The table then takes duplicates, orphans and bad values for good. A plain retry gets 42710, which is not retryable.
The same happens after a kill of the gateway, and on a promoted standby.
Cause: only `CREATE INDEX IF NOT EXISTS` and `VALIDATE` answer with `task::unfinished` (40001). The tests for a taken name do not ask
whether its holder is finished, and `abandoned::reclaim` later removes that.
Seen: 3 of 3 runs, and 0.4.0 has it too. Control: with CONTROL=1 the restart comes after the first try has ended, and it holds.
"""
# Slow set: takes long, depends on a race.
from rig import *

KINDS = dict(a=("UNIQUE (seat)", 1), b=("CHECK (seat > 0 AND md5(repeat(seat::text, 400)) <> '')", -1), c=("FOREIGN KEY (seat) REFERENCES a", -1))

with cluster() as c:
    one = Session(c.urls[1])
    for name in KINDS:
        one.must(f"CREATE TABLE {name} (id int PRIMARY KEY, seat int)", f"INSERT INTO {name} SELECT g, g FROM generate_series(1, 500000) g")
    adds = {name: f"ALTER TABLE {name} ADD CONSTRAINT {name}_rule {rule}" for name, (rule, _) in KINDS.items()}
    gateway = c.pids("gateway")[0]
    firsts = [meanwhile(Session(c.urls[0]), add) for add in adds.values()]
    time.sleep(0.3)
    if os.environ.get("CONTROL"):
        [first.result() for first in firsts]
    send(signal.SIGTERM, gateway)
    print("the first tries:", [first.result() for first in firsts])
    print("listed:", one.rows("SELECT conname, convalidated FROM pg_constraint WHERE conname ~ '_rule'"))
    deadline = time.monotonic() + 150
    for add in adds.values():
        while (answer := one(f"DO $$ BEGIN {add}; EXCEPTION WHEN duplicate_object OR duplicate_table THEN NULL; END $$")) != -1:
            assert answer == "40001" and time.monotonic() < deadline, one.complaint
            time.sleep(1)
    deadline = time.monotonic() + 70
    while time.monotonic() < deadline and one("SELECT count(*) FROM pg_constraint WHERE conname ~ '_rule'") != 0:
        time.sleep(1)
    expect_all(*[(f"a row that breaks {rule}", one(f"INSERT INTO {name} VALUES (0, {bad})"), "23505", "23514", "23503") for name, (rule, bad) in KINDS.items()])
