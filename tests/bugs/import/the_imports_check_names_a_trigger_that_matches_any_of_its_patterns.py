"""S5: An import's check still says nothing of a trigger that reads its patterns from a table, if it uses `~ ANY` or `~ ALL`. Every insert then fails with 0A000.

Promise: D142. No fault. 0.4.0 has the bug too.
Cause, by reading: `pattern_of` (crates/sql/planner/src/bind/dry_run.rs, af687012) is asked only of plain calls. It also overlooks flags that are no constant.
Seen 3 of 3 on 2b2d79ac. It holds with CONTROL=1, which uses `bool_or`.
"""
import os

from rig import Session, cluster, expect, ledgerline, postgres

MATCH = "(SELECT bool_or(NEW.name ~ pattern) FROM rules)" if os.environ.get("CONTROL") else "NEW.name ~ ANY (SELECT pattern FROM rules)"

with postgres() as old, cluster(gateways=1) as new:
    Session(old.url).must("CREATE TABLE rules (pattern text PRIMARY KEY)", "INSERT INTO rules VALUES ('^(?!test)')",
                          "CREATE TABLE fans (name text, is_real bool)",
                          f"CREATE FUNCTION vet() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.is_real := {MATCH}; RETURN NEW; END'",
                          "CREATE TRIGGER vetting BEFORE INSERT ON fans FOR EACH ROW EXECUTE FUNCTION vet()", "INSERT INTO fans VALUES ('ann')")
    done = ledgerline("import", "--from", old.url, "--to", new.url)
    if "vetting" not in done.stdout:
        done.check_returncode()
        expect(Session(new.url)("INSERT INTO fans VALUES ('bob')"), 1, what="an insert in the target")
