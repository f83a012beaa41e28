"""S5: A hung machine that was replaced under its name goes on running when it wakes up, if it has no journal and no sequencer.

Only a replica of a log has a tenure, and so learns that it has a successor. The old storage, checkers and routers take their
successors' connections whenever they dial. See "What is left" in journal/one-history.md. It was seen at commit 7dcd663.
"""
# Slow set: takes long.
from rig import *
from _twins import *

with fleet(PLAIN + ", router = 1", PLAIN + ", router = 1", PLAIN, "checker = 1, storage = 1") as f:
    last, old = f.hosts[3], f.running[3]
    os.killpg(old.pid, signal.SIGSTOP)
    shell(f"ip -n {last} address del {last}/24 dev wire && ip -n {last} address add {ELSEWHERE}/24 dev wire")
    add_machine("new", last)
    shell("ip neigh flush all" + "".join(f" && ip -n {host} neigh flush all" for host in f.hosts[:3]))
    new = run_as(f, last, "new")
    try:
        time.sleep(1)
        f.processes("gateway")
        os.killpg(old.pid, signal.SIGCONT)
        time.sleep(15)
        assert new.poll() is None, "the new machine has stopped"
        expect(old.poll(), 1, what="the exit status of `run` on the old machine, 15 s after it woke up")
    finally:
        os.killpg(new.pid, signal.SIGKILL)
