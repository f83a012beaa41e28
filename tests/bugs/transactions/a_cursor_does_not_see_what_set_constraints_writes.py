"""S2: an open cursor shows rows that deferred triggers write at a later SET CONSTRAINTS … IMMEDIATE, so it can show half of what one trigger did.

One session is enough, with no rival and no fault.
Promise: D96, D250 and D50.
Cause: `set_constraints` (crates/sql/session/src/session/utility.rs) runs the triggers without `run_portals_ahead`, which every other write calls first.
Seen in 3 of 3 runs. It holds with ON_POSTGRES=1, and for the case in which a plain UPDATE makes the same change.
"""
# Expected to fail until its bug is fixed.
from rig import *

MOVE = "UPDATE wallets SET balance = CASE id WHEN 1 THEN 70 ELSE 130 END"

with server() as s:
    client, cases = Session(s.url), []
    client.must("CREATE TABLE wallets (id int PRIMARY KEY, balance int)", "INSERT INTO wallets VALUES (1, 100), (2, 100)", "CREATE TABLE transfers (id int)",
                f"CREATE FUNCTION settle() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN {MOVE}; RETURN NULL; END $$",
                "CREATE CONSTRAINT TRIGGER settle AFTER INSERT ON transfers INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION settle()",
                "CREATE FUNCTION balance_of(int) RETURNS int STABLE LANGUAGE sql AS 'SELECT balance FROM wallets WHERE id = $1'")
    for write in MOVE, "SET CONSTRAINTS ALL IMMEDIATE":
        client.must("BEGIN", "INSERT INTO transfers VALUES (1)", "DECLARE plain CURSOR FOR SELECT balance FROM wallets ORDER BY id",
                    "DECLARE begun CURSOR FOR SELECT balance_of(id) FROM generate_series(1, 2) id")
        first = client("FETCH begun")
        client.must(write)
        cases.append((f"after {write}, a cursor", client.rows("FETCH ALL plain"), [(100,), (100,)]))
        cases.append((f"after {write}, a cursor that was half read", [first, client("FETCH begun")], [100, 100]))
        client.must("ROLLBACK")
    expect_all(*cases)
