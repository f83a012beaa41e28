"""S5: `pg_dump` loses its connection if its database or its role has a `transaction_timeout` that is shorter than the dump. On PostgreSQL the same dump succeeds.

The runbook offers the setting as a default against forgotten sessions, and the changelog says that it works as in PostgreSQL. There, `pg_dump` turns it off
for its own session. It does so only for a server of version 17 or later, and Ledgerline calls itself 15. So the nightly dump of a team that follows the
runbook, or that brings the setting along, fails once it takes longer than the limit. No page says so.

Promise: D441. Cause (read, and borne out by the control): `server_version_num` in crates/sql/context/src/settings.rs is 150000, beside a setting of 17.

Suggested fix: let the `SET idle_in_transaction_session_timeout = 0` of a session named pg_dump lift this limit too, or
say in the runbook that dumps need `PGOPTIONS='-c transaction_timeout=0'`. In the second case, delete this test.

It showed in every run. 0.4.1 has no such setting.
Control: ON_POSTGRES=1, on PostgreSQL 17 or later. With CONTROL=1 the limit is a `statement_timeout`, and the test holds.
"""
from rig import *
from _newer import *

with newer_postgres(17) if os.environ.get("ON_POSTGRES") else cluster() as running:
    sql = Session(running.url)
    setting = "statement_timeout" if os.environ.get("CONTROL") else "transaction_timeout"
    sql.must(
        "CREATE TABLE orders AS SELECT i AS id, md5(i::text) AS code FROM generate_series(1, 20000) i",
        "CREATE TABLE tickets AS SELECT * FROM orders",
        f"ALTER DATABASE {sql('SELECT current_database()')} SET {setting} = '1s'",
    )
    program = Path(os.environ["NEWER_POSTGRES"]) / "pg_dump"
    dump = subprocess.Popen([program, running.url], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    # Whatever takes the dump is slow, so that it lasts as a large one would.
    time.sleep(2.5)
    rows, complaint = dump.communicate(timeout=60)
    expect(dump.returncode, 0, what=f"pg_dump's status ({complaint.strip()[:120]})")
