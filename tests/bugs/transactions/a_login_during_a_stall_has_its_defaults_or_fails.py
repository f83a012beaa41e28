"""S2: the first user, logging in while the cluster stalls for over 2 s, gets a session without its role's and database's defaults, and keeps it afterwards.

That session reads another schema's table, has another time zone and isolation level, and writes to a database that is read-only.
A pool that opens connections during an outage keeps such sessions. The only sign is a warning, which comes with a later statement.
Promise: D323 and D2, and D369 for the target of an import.
Cause: `catalog_for_login` (crates/sql/session/src/session/login.rs) takes an empty catalog if the real one is late.
Seen in 3 of 3 runs. With CONTROL=1 the stall is over before the login, and it holds.
"""
# Expected to fail until its bug is fixed.
from rig import *

with cluster() as c:
    Session(c.url).must("CREATE SCHEMA shop", "CREATE TABLE shop.prices AS SELECT 30 AS price", "CREATE TABLE public.prices AS SELECT 1 AS price",
                        "ALTER ROLE ledgerline SET search_path = shop", "ALTER DATABASE ledgerline SET timezone = 'Asia/Tokyo'",
                        "ALTER DATABASE ledgerline SET default_transaction_isolation = serializable",
                        "ALTER DATABASE ledgerline SET default_transaction_read_only = on")
    sequencers = c.pids("sequencer")
    send(signal.SIGSTOP, *sequencers)
    resume = threading.Timer(3.5, send, (signal.SIGCONT, *sequencers))
    resume.start()
    client = None
    if not os.environ.get("CONTROL"):
        time.sleep(0.3)
        with contextlib.suppress(psycopg.OperationalError):
            client = Session(c.url)
    resume.join()
    assert c.healthy()
    if not client or client("SELECT 1") != 1:
        client = Session(c.url)
    expect_all(("the price", client("SELECT price FROM prices"), 30),
               ("the day", client("SELECT timestamptz '2030-01-01 20:00+00'::date::text"), "2030-01-02"),
               ("the isolation level", client("SHOW transaction_isolation"), "serializable"),
               ("a write", client("DELETE FROM shop.prices"), "25006"))
