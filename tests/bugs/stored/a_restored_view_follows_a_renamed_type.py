"""S5: in a view from a backup of 0.3, a literal such as 'mood'::regtype is still read by name, so a rename of its type breaks the view.

`cast_now` in crates/sql/planner/src/bind/typing.rs leaves the names of objects unread during the conversion, but for a plain regclass, because only a session can read them.

A fix: look them up in the catalog that is being converted.
"""
from rig import *
from _in_tokyo import restored

with restored() as c:
    s = Session(c.url)
    s.must("ALTER TYPE mood RENAME TO temper")
    expect(s("TABLE moods"), "calm")
