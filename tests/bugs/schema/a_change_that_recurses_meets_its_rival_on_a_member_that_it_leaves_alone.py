"""S2: An `ALTER TABLE` that changes some partitions, and finds its work done on the rest, misses a rival's change of one of those.

It reports success, and the rival's default, NOT NULL or disabled trigger stays in force.
Promise: D50. No fault. 0.4.0 has it too. Cause: only a change of the parent's own definition relied on the whole family.
Seen every time. It holds with ON_POSTGRES=1. 40001 would do as well.
"""
from rig import Session, expect_all, server

SCENE = """DROP TABLE IF EXISTS seats; CREATE TABLE seats (id int, price int, fee int DEFAULT 1) PARTITION BY LIST (id);
CREATE TABLE front PARTITION OF seats FOR VALUES IN (1); CREATE TABLE back PARTITION OF seats FOR VALUES IN (2);
CREATE TRIGGER doubling BEFORE INSERT ON seats FOR EACH ROW EXECUTE FUNCTION double_fee()"""
PROBE = "INSERT INTO front (id) VALUES (1) RETURNING concat(price, '/', fee)"
# What one partition has had done to it, and the rival does to the other. Then what undoes it for the whole family.
CASES = [("ALTER price SET DEFAULT 4", "ALTER price DROP DEFAULT"), ("ALTER fee SET DEFAULT 4", "ALTER fee SET DEFAULT 1"),
         ("ALTER price SET NOT NULL", "ALTER price DROP NOT NULL"), ("DISABLE TRIGGER doubling", "ENABLE TRIGGER doubling"),
         ("ALTER price SET DEFAULT 4", "ALTER price DROP DEFAULT, ENABLE ROW LEVEL SECURITY")]

with server() as s:
    migrator, rival, cases = Session(s.urls[0]), Session(s.urls[1]), []
    rival.must("CREATE TABLE log (id int)", "CREATE FUNCTION double_fee() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.fee := 2 * NEW.fee; RETURN NEW; END'")
    for theirs, ours in CASES:
        for is_partly_done in (False, True):
            for start in ("SELECT 1", "INSERT INTO log VALUES (1); TABLE log"):
                rival.must(SCENE, f"ALTER TABLE back {theirs}" if is_partly_done else "SELECT 1")
                migrator.must("BEGIN", start)
                rival.must(f"INSERT INTO log VALUES (2); ALTER TABLE front {theirs}")
                told = {migrator(f"ALTER TABLE seats {ours}"), migrator("COMMIT")}
                assert told <= {-1, "40001"}, told
                if told == {-1}:
                    cases.append((f"a new row after {start}; {ours}, partly done: {is_partly_done}", rival(PROBE), "/2"))
    expect_all(*cases)
