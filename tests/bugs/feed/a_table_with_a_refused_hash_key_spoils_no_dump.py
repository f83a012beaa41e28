"""S5: `PARTITION BY HASH` on a `numeric`, `citext` or enum column is accepted, and from then on `pg_dump` 18 fails for the whole database.

So does any query of all tables' `reltuples` or `n_live_tup`. The key is refused only at the first partition, which leaves the table behind.

Promises: D97, D254.
Cause: the refusal is in the binding of the key (crates/sql/planner/src/bind/partition.rs). By reading, `CREATE TABLE` does not reach it,
and the sample behind `reltuples` does. Seen 3 of 3. It holds with ON_POSTGRES=1.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as it:
    session = Session(it.url)
    session.must("CREATE TABLE fans (id int PRIMARY KEY)")
    assert session("CREATE TABLE wallets (account numeric(12)) PARTITION BY HASH (account)") in (-1, "0A000")
    dump = subprocess.run([POSTGRES / "pg_dump", "--table=fans", it.url], capture_output=True, text=True)
    expect_all(("a dump of another table", dump.stderr.partition("\n")[0], ""),
               ("the statistics", session("SELECT sum(n_live_tup) FROM pg_stat_user_tables"), 0))
