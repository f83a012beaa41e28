"""S2: an index from a backup of 0.3 whose function or range depends on the time zone disagrees with its table if it is written from several zones. Create it again to end that.

That release did not record the zone of an index's author, and each writer computed entries under its own. The restored index goes on that way, since any one zone
would disagree with the entries that are there. PostgreSQL does the same with a function that only claims to be immutable.

A fix: have the restore ask for a zone, and rebuild these indexes under it.
"""
from rig import *
from _in_tokyo import restored

with restored() as c:
    s = Session(c.url)
    s.must("SET timezone = 'UTC'", "DELETE FROM closings", "SET timezone = 'Asia/Tokyo'")
    expect(s("INSERT INTO closings VALUES (3, '2020-01-02 05:00')"), 1, what="a row for the empty table")
