"""S5: `REINDEX DATABASE` ignores the name, and works on the session's own database. PostgreSQL refuses any other name with 0A000.

Seen on 3d2ff08b.
"""
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE DATABASE other")
    expect(a("REINDEX DATABASE other"), "0A000")
