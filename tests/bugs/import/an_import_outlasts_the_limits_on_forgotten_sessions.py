"""S4: An import never gets to its end if the source has an `idle_session_timeout`, or the target a `transaction_timeout`, that is shorter than one of its steps.

The runbook offers both settings against forgotten sessions. With the first, the importer says "Trying again, after this: 57P05" again and again, since its
connection to the source is idle while it works in the target. A `--cut-over` loops in the same way. With the second, a step in the target is ended each time
that it is tried. A copy then says only "connection failed: unexpected end of file".
The limits here are 1 s and the step takes 2 s. A real limit of minutes meets a real table or view in the same way.

Promises: D375, and docs/import.md, which names neither setting. an_import_outlasts_the_sources_transaction_timeout had the same cause.

Cause (read, and borne out by the control): `SETTINGS` in crates/operate/import/src/lib.rs lacks `idle_session_timeout`, and `without_time_limit`
lifts `transaction_timeout` only for the source.

Suggested fix: lift both on both sides, as the importer does with `statement_timeout`.

It showed in every run. 0.4.1 has the first case too. Its databases cannot have a `transaction_timeout`.
Control: with CONTROL=1 the same limit is given as `statement_timeout`, and the test holds.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long.
from rig import *

PATIENCE = 25


def outcome(side, setting):
    with postgres() as source, cluster() as target:
        Session(source.url).must(
            "CREATE TABLE orders (id int PRIMARY KEY, total int)",
            "INSERT INTO orders SELECT i, i FROM generate_series(1, 1000) i",
            "CREATE MATERIALIZED VIEW takings AS SELECT (SELECT sum(total) FROM orders) FROM pg_sleep(2)",
        )
        url, database = (source.url, "postgres") if side == "source" else (target.url, "ledgerline")
        limit = "statement_timeout" if os.environ.get("CONTROL") else setting
        if Session(url)(f"ALTER DATABASE {database} SET {limit} = '1s'") in ("0A000", "42704"):
            return "imported"
        try:
            answer = ledgerline("import", "--from", source.url, "--to", target.url, timeout=PATIENCE)
        except subprocess.TimeoutExpired as waited:
            print(f"{side}: {(waited.stderr or b'').decode().strip().splitlines()[-3:]}")
            return f"still trying after {PATIENCE} s"
        return "imported" if answer.returncode == 0 else answer.stderr.strip()[-200:]


cases = [("source", "idle_session_timeout"), ("target", "transaction_timeout")]
expect_all(*((f"the {side}'s {setting}", outcome(side, setting), "imported") for side, setting in cases))
