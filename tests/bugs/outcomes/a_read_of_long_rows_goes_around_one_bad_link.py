"""S5: a replica whose long answer is arriving must still be gone around, if its own link is slow, or it freezes halfway.

This never failed. It guards against a fix of `a_long_row_crosses_a_slow_link_once` that asks nobody else while bytes arrive.
"""
# Slow set: judges a time.
from rig import *
from _machines import *

QUERY = "SELECT max(length(body)) FROM letters WHERE random() < 2"


def tc(words):
    subprocess.run(["tc", *words.split()], check=True)


def limit_machine(machine, megabits):
    """Slows all that it sends or is sent on connections that others have made."""
    tc("qdisc add dev lo root handle 1: htb")
    tc(f"class add dev lo parent 1: classid 1:2 htb rate {megabits}mbit burst 128kb quantum 65536")
    for end in ("src", "dst"):
        tc(f"filter add dev lo parent 1: protocol ip u32 match ip {end} {machine.host} flowid 1:2")


def timed(session):
    began = time.monotonic()
    expect(session(QUERY), 1600000)
    return time.monotonic() - began


in_a_network_of_its_own()
with fleet(*THREE, "gateway = 1", tuning=["--gateway-cache=0"]) as f:
    one = Session(f[3].url)
    one.must("CREATE TABLE letters (id int PRIMARY KEY, body text)",
             *(f"INSERT INTO letters SELECT {id}, string_agg(md5(random()::text), '') FROM generate_series(1, 50000)" for id in range(12)))
    time.sleep(2)
    for machine in f.machines[:3]:
        # One row needs 1.6 s there.
        limit_machine(machine, 8)
        seconds = [timed(one) for _ in range(5)]
        if max(seconds) > 1.5:
            raise Bug(f"a read has waited {max(seconds):.2f} s beside one slow link")
        tc("qdisc del dev lo root")
        time.sleep(1)
    limit_network(80)
    for storage in f.processes("storage"):
        read = meanwhile(timed, one)
        time.sleep(0.5)
        send(signal.SIGSTOP, storage["pid"])
        read.result()
        send(signal.SIGCONT, storage["pid"])
        time.sleep(1)
