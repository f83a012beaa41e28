"""S5: A storage process that dies every few seconds is never replaced, and between its crashes the cluster is called healthy.

docs/placement.md says that the ranges of one that "keeps crashing" are copied to others after 30 s. But `Survey::close_round`
(crates/operate/placement/src/survey.rs) counts only the rounds in which a node is silent, and takes two off for each answer. The supervisor
restarts at once whatever was killed, as by the kernel for its memory, or has lived for 3 s. So it answers in nearly every round.
Count restarts too, by the process id or an incarnation in its answers.
"""
# Slow set: takes long.
from rig import *

with cluster(subscribers=4) as c:
    session = Session(c.url)
    session.must("CREATE TABLE t (id int)")
    node = next(it["node"] for it in c.processes("storage") if it["ranges"])
    for number in range(25):
        victim = next((it for it in c.processes("storage") if it["node"] == node and it["ranges"]), None)
        if not victim:
            sys.exit(0)
        send(signal.SIGKILL, victim["pid"])
        session(f"INSERT INTO t VALUES ({number})")
        time.sleep(3)
    raise Bug(f"after 25 crashes in 75 s it still has {victim['ranges']}, and the problems in `status` are {c.status()['problems']}")
