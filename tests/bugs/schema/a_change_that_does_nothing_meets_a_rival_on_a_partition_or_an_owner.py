"""S2: A change of schema that does nothing at its snapshot is still lost if its rival changed a partition, or is an open `OWNER TO`.

Promises: D50, D51, D280. No fault. 0.4.0 has the bug too. These are variants of what ad25cb40 and 2bb55095 fixed.
Cause, by reading: in ddl/src/overtaken.rs, a partition is neither named in the text nor among the `subjects`. `OWNER TO` was not traced.
Seen every time. It holds with ON_POSTGRES=1.
"""
from rig import Session, expect_all, server

SCENE = """DROP TABLE IF EXISTS seats; CREATE TABLE seats (id int, price int DEFAULT 1) PARTITION BY LIST (id);
CREATE TABLE rest PARTITION OF seats DEFAULT; ALTER TABLE seats OWNER TO shop"""
DEFAULT = "ALTER TABLE rest ALTER price SET DEFAULT 2", "ALTER TABLE seats ALTER price SET DEFAULT 1", "INSERT INTO rest VALUES (1) RETURNING price", 1
OWNER = "ALTER TABLE seats OWNER TO clerk", "ALTER TABLE seats OWNER TO shop", "SELECT tableowner FROM pg_tables WHERE tablename = 'seats'", "shop"

with server() as s:
    migrator, rival, cases = Session(s.urls[0]), Session(s.urls[1]), []
    migrator.must("CREATE ROLE shop", "CREATE ROLE clerk")
    for state, (theirs, ours, probe, wanted) in (("committed", DEFAULT), ("open", DEFAULT), ("open", OWNER)):
        migrator.must(SCENE)
        if state == "committed":
            migrator.must("BEGIN", "SELECT 1")
            rival.must(theirs)
            told = {migrator(ours), migrator("COMMIT")}
        else:
            rival.must("BEGIN", theirs)
            answer = migrator.waiting(ours)
            told = {rival("COMMIT"), answer.result(20)}
        assert told <= {-1, "40001"}, told
        if told == {-1}:
            cases.append((f"{probe} after {ours}, whose rival was {state}", rival(probe), wanted))
    expect_all(*cases)
