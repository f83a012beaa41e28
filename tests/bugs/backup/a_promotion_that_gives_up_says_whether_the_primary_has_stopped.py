"""S4: A `promote` that gives up just as the primary responds might leave the primary stopped, and say that nothing has changed.

Promise: D355. First the primary's answer arrives just after `promote` has given up. Then the primary stops, but its handover does not arrive.
"""
# Slow set: takes long.
from _switch import *

with switch(environment=lambda far: None) as s:
    def hold(file):
        may_go = threading.Event()
        s.far.hitch = lambda method, name: None if not name.endswith(file) or may_go.wait(100) else "500"
        return may_go

    def are_open():
        time.sleep(3)
        return [takes_commits(it.url) for it in (s.primary, *s.standbys)]

    may_go = hold(".answer")
    code, said = outcome(s.promote())
    may_go.set()
    expect_all((f"a promotion with no answer ({said})", (code, "Nothing has been changed" in said, "--primary-is-down" in said), (1, True, True)),
               ("which clusters take commits after the late answer", are_open(), [True, False]))
    assert any(name.endswith(".answer") for name in s.near.files)

    may_go = hold(".handover")
    code, said = outcome(s.promote())
    expect_all((f"a promotion with no handover ({said})", (code, "may have stopped" in said, "demote --undo" in said), (1, True, True)),
               ("which clusters take commits then", are_open(), [False, False]))
    may_go.set()
    succeeds(s.promote(), "the third `promote`")
    s.expect_only(s.standbys[0], "in the end")
