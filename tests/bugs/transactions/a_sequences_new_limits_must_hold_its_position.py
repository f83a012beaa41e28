"""S2: ALTER SEQUENCE accepts limits that leave out the sequence's position. It then repeats its numbers if it has CYCLE, and otherwise every `nextval` fails.

PostgreSQL refuses the change with 22023, and the sequence goes on. The error for a raised MINVALUE says that the maximum was reached.
Promise: D50.
Cause: `configured` (crates/sql/ddl/src/sequence.rs) compares only START and RESTART with the limits, and `hand_over`
(crates/sql/context/src/sequence/succession.rs) carries the position over unchecked.
Seen in 3 of 3 runs. It holds with ON_POSTGRES=1.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    client, cases = Session(s.url), []
    for change in "MAXVALUE 9999 CYCLE", "MINVALUE 100000 START 100000", "AS smallint":
        client.must("DROP SEQUENCE IF EXISTS numbers", "CREATE SEQUENCE numbers", "SELECT setval('numbers', 50000)")
        cases.append((f"{change}, and the next number", (client(f"ALTER SEQUENCE numbers {change}"), client("SELECT nextval('numbers')")), ("22023", 50001)))
    expect_all(*cases)
