"""S4: A table with `CHECK (at::date = day)` passes the import's check, and its copy then fails for good at a row that a session in another time zone wrote.

Promise: D78, and docs/import.md (a check that "reads the clock or a setting" becomes NOT VALID). No fault. 0.4.0 has the bug too.
Cause: `momentary::CONDITION` (crates/operate/import/src/schema/momentary.rs, 086a5c2e) passes over stable built-in functions that take arguments, but for two.
Seen 3 of 3 on 2b2d79ac. It holds with CONTROL=1, where the row is written in UTC.
"""
import os

from rig import Session, cluster, expect, ledgerline, postgres

with postgres() as p, cluster(gateways=1) as c:
    Session(p.url).must("CREATE TABLE shows (id int PRIMARY KEY, at timestamptz, day date, CHECK (at::date = day))",
                        f"SET timezone = '{'UTC' if os.environ.get('CONTROL') else 'Asia/Tokyo'}'",
                        "INSERT INTO shows VALUES (1, '2020-01-02 01:00', '2020-01-02')")
    words = "import", "--from", p.url, "--to", c.url
    checked = ledgerline(*words, "--check").returncode
    expect(ledgerline(*words).returncode, checked, what="the import's exit code, which its check foretells")
