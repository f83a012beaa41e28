"""S5: If a BEFORE TRUNCATE trigger makes the first write to a unique index of release 0.3, the index forgets that writer's time zone, and others get 55000.

No duplicate gets in.

Promises: D74, and docs/backup.md ("a unique one takes the zone of the first writer that adds a key").
Cause: `truncate_with_triggers` in crates/sql/ddl/src/trigger.rs publishes a catalog from before the trigger, which lacks what `settle_keys` wrote.
Seen 3 of 3. Control: with CONTROL=1 it is an AFTER trigger.
"""
# Expected to fail until its bug is fixed.
from _in_tokyo import *

with restored() as c:
    Session(c.url).must("SET timezone = 'Asia/Tokyo'", "CREATE TABLE till (amount int)",
                        "CREATE FUNCTION close_day() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO closings VALUES (3, '2020-01-10 05:00'); RETURN NULL; END $$",
                        f"CREATE TRIGGER close_day {'AFTER' if os.environ.get('CONTROL') else 'BEFORE'} TRUNCATE ON till EXECUTE FUNCTION close_day()", "TRUNCATE till")
    expect(Session(c.url)("INSERT INTO closings VALUES (4, '2021-01-10 05:00+09')"), 1, what="a later write from UTC")
