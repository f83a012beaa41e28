"""S5: some literals, passwords too, reach pg_stat_statements, and so the slow log and the page that Prometheus's token opens.

docs/monitoring.md promises that they do not. `without_literals` (crates/sql/gateway/src/metrics.rs) disagrees with the real lexer: it takes `/*/` for a whole
comment, and does not end a `--` comment at a carriage return. It also ends a number at its first letter or underscore.

Fix: mend those, or use the parser's own scanner on the first kilobyte.
"""
# Expected to fail until its bug is fixed.
from rig import *

STATEMENTS = {
    "swordfish": "ALTER ROLE shop /*/ don't log this */ PASSWORD 'swordfish'",
    "second line": "SELECT 1 -- a comment\r, 'first line\nsecond line'",
}

with cluster(gateways=1) as c:
    session = Session(c.url)
    session.must("CREATE USER shop")
    for text in STATEMENTS.values():
        session(text)
    shown = session("SELECT string_agg(query, ' ') FROM pg_stat_statements")
    expect_all(*[(f"{secret!r} is shown", secret in shown, False) for secret in STATEMENTS])
