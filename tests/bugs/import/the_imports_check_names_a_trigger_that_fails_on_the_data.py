"""S5: an import's check says nothing of a trigger that is refused only for a value in the data, such as a pattern that is read from a table.

Every insert then fails with 0A000, after the source has been closed.

Promise: D142.
Cause: `ledgerline_check_schema()` runs no query, and passes over a call whose pattern or template is no constant.
A fix: list each such call as one that only a run can judge.
"""
from rig import *

with postgres() as old, cluster(gateways=1) as new:
    Session(old.url).must("CREATE TABLE rules (pattern text PRIMARY KEY)", "INSERT INTO rules VALUES ('^(?!test)')", "CREATE TABLE fans (name text, is_real bool)",
                          """CREATE FUNCTION vet() RETURNS trigger LANGUAGE plpgsql
                             AS 'BEGIN NEW.is_real := (SELECT bool_and(NEW.name ~ pattern) FROM rules); RETURN NEW; END'""",
                          "CREATE TRIGGER vetting BEFORE INSERT ON fans FOR EACH ROW EXECUTE FUNCTION vet()", "INSERT INTO fans VALUES ('ann')")
    done = ledgerline("import", "--from", old.url, "--to", new.url)
    if "vetting" not in done.stdout:
        done.check_returncode()
        expect(Session(new.url)("INSERT INTO fans VALUES ('bob')"), 1, what="an insert in the target")
