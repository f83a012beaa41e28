"""S2: under PostgreSQL's READ COMMITTED, a fetch from a FOR UPDATE cursor moves the snapshot under another open cursor, which then shows half of a rival's transaction.

Promise: B3 and D96.
Cause: `fetch_rest` (crates/sql/session/src/session/rest.rs) lets `Locking::fetch` (locking.rs) move the snapshot past a changed row without
`run_started_portals_ahead`, which `renew_snapshot` (snapshot.rs) calls before it moves it.
Seen in 3 of 3 runs. It holds with ON_POSTGRES=1, and with CONTROL=1, which fetches nothing from the locking cursor.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    if not os.environ.get("ON_POSTGRES"):
        Session(s.url).must("ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql'")
    client, rival = Session(s.url), Session(s.url)
    rival.must("CREATE TABLE wallets (id int PRIMARY KEY, balance int)", "INSERT INTO wallets SELECT generate_series(1, 200000), 100",
               "CREATE TABLE jobs (id int PRIMARY KEY, state text)", "INSERT INTO jobs VALUES (1, 'new')")
    client.must("BEGIN", "DECLARE job CURSOR FOR SELECT * FROM jobs FOR UPDATE", "DECLARE report CURSOR FOR SELECT balance FROM wallets")
    rows = client.rows("FETCH 100 report")
    rival.must("BEGIN", "UPDATE wallets SET balance = 101", "UPDATE jobs SET state = 'seen'", "COMMIT")
    if not os.environ.get("CONTROL"):
        client.must("FETCH job")
    rows += client.rows("FETCH ALL report")
    expect({balance: rows.count((balance,)) for balance, in set(rows)}, {100: 200000}, what="the wallets of the report, by balance")
