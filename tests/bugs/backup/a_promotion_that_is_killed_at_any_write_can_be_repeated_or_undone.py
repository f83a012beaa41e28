"""S1: A `promote` that is killed as it writes a file might leave two primaries, none for good, or a standby that lacks commits.

Promises: D156 and D355. One that is killed before the primary has answered must not stop it.
"""
# Slow set: takes long.
from _switch import *

for file, sequel in ("question", "nothing"), ("question", "promote"), ("claim", "promote"), ("claim", "undo"), ("heir", "promote"):
    with switch() as s:
        def kill(method, name, file=file):
            if name.endswith(f".{file}"):
                first.kill()

        s.near.hitch, what = kill, f"killed at the {file}, and then {sequel}"
        first = s.promote()
        assert first.wait(60) == -signal.SIGKILL, first.stdout.read()
        s.near.hitch = lambda *_: None
        time.sleep(3)
        expect([takes_commits(it.url) for it in (s.primary, *s.standbys)], [file == "question", False], what=f"which clusters take commits ({what})")
        if sequel == "undo":
            succeeds(s.at_primary("demote", "--undo"), "the undo")
            expect(outcome(s.promote())[0], 1, what="the exit of `promote` after the undo")
            time.sleep(2)
        if sequel == "promote":
            succeeds(s.promote(), f"`promote` ({what})")
            expect(outcome(s.at_primary("demote", "--undo"))[0], 1, what="the exit of an undo after the promotion")
        s.expect_only(s.standbys[0] if sequel == "promote" else s.primary, what)
