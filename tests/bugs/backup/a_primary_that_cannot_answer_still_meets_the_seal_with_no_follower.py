"""S1: A primary whose machines can only read the backup might be so busy trying to answer `promote` that it misses the seal.

Promise: D356. Its `backup --follow` is dead.
"""
# Slow set: takes long.
from _switch import *

with switch() as s:
    s.follower.kill()
    s.far.hitch = lambda method, name: "500"
    expect(outcome(s.promote())[0], 1, what="the exit of a promotion that the primary cannot answer")
    expect(takes_commits(s.primary.url), True, what="whether the primary takes commits after the refusal")
    succeeds(s.promote("--primary-is-down"), "`promote --primary-is-down`")
    time.sleep(3)
    expect([takes_commits(it.url) for it in (s.primary, *s.standbys)], [False, True], what="which clusters take commits")
