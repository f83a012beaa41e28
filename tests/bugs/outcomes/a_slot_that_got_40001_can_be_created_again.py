"""S5: Creating a replication slot gets 40001 in an outage, but a half-made slot stays for some seconds, so the advised retry fails with 42710.

Promises: D4 ("40001 … mean that nothing was done"), B8 (only retryable errors under faults). A client that takes 42710 for "it is there" then
has no slot, for the gateway removes it a little later.

Cause, by reading: `create_slot` in context/src/replication.rs first makes the slot as a temporary one. If a later step times out, that stays
until the gateway's tidying finds it, and meanwhile counts as existing, even for the session that left it.

Sessions create and drop their own slots while the sequencer is paused for 3 s. It showed in 2 runs of 2, and 0.4.0 has it too.
With CONTROL=1 nothing is paused.
"""
# Slow set: takes long, depends on a race.
from rig import *

SESSIONS, ROUNDS = 12, 6


def toggle(session, name):
    """Retries after 40001, as it is told to. Gives the first other error, but for 40003, which is an honest one."""
    while not is_over:
        for call in f"pg_create_logical_replication_slot('{name}', 'pgoutput')", f"pg_drop_replication_slot('{name}')":
            while (said := session(f"SELECT 1 FROM {call}")) == "40001":
                time.sleep(0.05)
            if said == "40003":
                name += "x"  # That slot may or may not be there, so it goes on with another.
                break
            if said != 1:
                return f"{call} got {said}"


with cluster() as c:
    other, sequencers = Session(c.urls[1]), c.pids("sequencer")
    is_over = False
    calls = [meanwhile(toggle, Session(c.url), f"s{n}") for n in range(SESSIONS)]
    for _ in range(ROUNDS):
        time.sleep(1)
        if not os.environ.get("CONTROL"):
            send(signal.SIGSTOP, *sequencers)
            time.sleep(3)
            send(signal.SIGCONT, *sequencers)
        assert c.healthy()
        if any(call.done() for call in calls):
            break
    is_over = True
    if wrong := [call.result() for call in calls if call.result()]:
        time.sleep(12)
        raise Bug(f"{len(wrong)} retries failed, such as: {wrong[0]}. 12 s later there were {other('SELECT count(*) FROM pg_replication_slots')} slots")
