"""S4: a domain with `CHECK (VALUE > now())` passes the import's check, and the copy then fails at the first value that has expired.

Cause: the importer creates the check before the copy. It cannot put that off as it does for a table, since a domain's check cannot be `NOT VALID` here.
To go on, drop the check on both sides.
"""
from rig import Session, cluster, expect, ledgerline, postgres

with postgres() as p, cluster(gateways=1) as c:
    Session(p.url).must("CREATE DOMAIN future AS timestamptz CHECK (VALUE > now())", "CREATE TABLE holds (id int PRIMARY KEY, ends future)",
                        "INSERT INTO holds VALUES (1, now() + '1 microsecond')")
    words = "import", "--from", p.url, "--to", c.url
    checked = ledgerline(*words, "--check").returncode
    expect(ledgerline(*words).returncode, checked, what="the import's exit code, which its check foretells")
