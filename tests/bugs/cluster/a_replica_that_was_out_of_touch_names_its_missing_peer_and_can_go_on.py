"""S1: A replica of the sequencer that was paused while a second machine died goes on with the third, although that may have been put back to a snapshot.

It is to wait, and `status` is to name the missing machine and the one command that goes on without it. The pause alone needs no operator.
"""
# Slow set: takes long.
import re

from rig import *
from _machines import *
from _scenes import until

with fleet(*THREE, "storage = 1") as f:
    stayer, laggard, victim = f.machines[:3]
    Session(stayer.url).must("CREATE TABLE orders (id int)", "INSERT INTO orders VALUES (1)")
    [replica] = [it["pid"] for it in f.processes("sequencer") if it["machine"] == laggard.host]
    send(signal.SIGSTOP, replica)
    time.sleep(3)
    send(signal.SIGCONT, replica)
    expect(f.healthy(), True, what="whether the cluster is healthy after a pause alone")

    send(signal.SIGSTOP, replica)
    time.sleep(3)
    victim.kill()
    send(signal.SIGCONT, replica)
    f.healthy(3)
    problem = f.status()["problems"][0]
    command = re.search(r"`ledgerline (force-rejoin --trust-disks n\d+)`", problem)
    if victim.host not in problem or not command:
        raise Bug(f"`status` says {problem!r}, and a write gets {answer_at(stayer.url, 'INSERT INTO orders VALUES (2)')!r}")
    verb, _, node = command[1].split()
    refusal = stayer.do(verb, node)
    expect((refusal.returncode, "--trust-disks" in refusal.stderr), (1, True), what="`force-rejoin` without the operator's word")
    stayer.do(*command[1].split()).check_returncode()
    expect(until(lambda: answer_at(stayer.url, "UPDATE orders SET id = 2"), 1, 20), 1, what="a write after the command")
    victim.start()
    expect(f.healthy(), True, what="whether the cluster is healthy once that machine is back")
