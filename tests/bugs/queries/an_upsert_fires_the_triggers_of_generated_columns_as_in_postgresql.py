"""S2: an upsert does not fire an `UPDATE OF` trigger of a generated column whose inputs it leaves alone, so an audit table lacks PostgreSQL's row.

Promise: D50 (lead L8).
Cause (a guess): an upsert's changed columns are worked out as an UPDATE's are. PostgreSQL 15 counts every generated column there.
Seen in every run. It holds with ON_POSTGRES=1, and for a plain UPDATE.
"""
from rig import *

with server() as s:
    client = Session(s.url)
    client.must("CREATE TABLE lines (id int PRIMARY KEY, price int, note int, total int GENERATED ALWAYS AS (price * 2) STORED)",
                "CREATE TABLE audit (id int)", "INSERT INTO lines VALUES (1, 1, 1)",
                "CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO audit VALUES (new.id); RETURN new; END$$",
                "CREATE TRIGGER noted AFTER UPDATE OF total ON lines FOR EACH ROW EXECUTE FUNCTION note()", "UPDATE lines SET note = 2")
    plain = client("SELECT count(*) FROM audit")
    client.must("INSERT INTO lines VALUES (1, 1, 1) ON CONFLICT (id) DO UPDATE SET note = 5")
    expect_all(("after an UPDATE", plain, 0), ("after an upsert", client("SELECT count(*) FROM audit"), 1))
