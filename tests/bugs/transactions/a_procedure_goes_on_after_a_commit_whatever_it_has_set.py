"""S5: a procedure that sets the search path or the role, and then commits, stops half done with "procedure does not exist" or "permission denied".

A loop over tenants' schemas, with a COMMIT for each, does the first tenant alone. So does a procedure that is renamed or dropped while it runs.

Promises: D50, and routines.md ("A procedure or a DO block may COMMIT and ROLLBACK").
Cause: after each COMMIT, `Session::run_with_routines` in crates/sql/session/src/session/routines.rs binds the CALL again, under the settings, the role
and the catalog of that moment, although the suspended frames have the routine.
Shown 3 of 3. It holds with ON_POSTGRES=1, and with CONTROL=1, which leaves out the COMMIT.
"""
# Expected to fail until its bug is fixed.
from rig import *

COMMIT = "" if os.environ.get("CONTROL") else "COMMIT;"
with server() as s:
    Session(s.url).must(
        "CREATE SCHEMA east; CREATE SCHEMA west; CREATE SCHEMA admin; CREATE TABLE east.holds (id int); CREATE TABLE west.holds (id int)",
        "CREATE ROLE clerk; CREATE TABLE steps (name text); GRANT INSERT ON steps TO clerk",
        f"""CREATE PROCEDURE each_tenant() LANGUAGE plpgsql AS $$ DECLARE tenant text; BEGIN
                FOREACH tenant IN ARRAY ARRAY['east', 'west'] LOOP
                    PERFORM set_config('search_path', tenant, false); INSERT INTO holds VALUES (1); {COMMIT}
                END LOOP;
            END $$""",
        f"CREATE PROCEDURE admin.as_clerk() LANGUAGE plpgsql AS $$ BEGIN SET ROLE clerk; {COMMIT} INSERT INTO steps VALUES ('clerk'); END $$",
        f"CREATE PROCEDURE once() LANGUAGE plpgsql AS $$ BEGIN ALTER PROCEDURE once RENAME TO used; {COMMIT} INSERT INTO steps VALUES ('once'); END $$")
    calls = [(call, Session(s.url)(call), -1) for call in ("CALL each_tenant()", "CALL admin.as_clerk()", "CALL once()")]
    a = Session(s.url)
    expect_all(*calls, ("the second tenant's rows", a("SELECT count(*) FROM west.holds"), 1),
               ("the steps after a COMMIT", a.rows("TABLE steps ORDER BY 1"), [("clerk",), ("once",)]))
