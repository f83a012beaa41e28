"""The faults of the scenario `zones`. Each gives None, or what went wrong for the operator."""
import ctypes
import json
import os
import time
from pathlib import Path
from time import monotonic as now

NAMES, OUTAGE = "abc", 60
SEIZE, INTERRUPT, DETACH, ANY_THREAD = 0x4206, 0x4207, 17, 0x40000000


def lose(victim, random, _seconds):
    """The zone loses its power or its network for a minute. Afterwards the cluster must outlast any zone again."""
    fleet = victim.fleet
    victim.sever(victim.others)
    if random.random() < 0.5:
        time.sleep(OUTAGE)
    else:
        with victim.dead():
            time.sleep(OUTAGE)
    fleet.heal()
    deadline = now() + 90
    while True:
        problem = fleet.await_health()
        # A `status` that hears nobody lists no single point either.
        points = problem or (status := json.loads(fleet.command("status", "--json")[1]))["problems"] or status["single_points"]
        if not points and not fleet.having(draining=True):
            return None
        if now() > deadline:
            return f"not spread again: {points}"
        time.sleep(1)


def slow_disk(victim, _random, seconds):
    """The thread that syncs a log stands still for most of every half second."""
    [one], libc, end = victim.processes, ctypes.CDLL(None), now() + 3 * seconds
    [thread] = [int(it.parent.name) for it in Path(f"/proc/{one['pid']}/task").glob("*/comm") if it.read_text() == "log writer\n"]
    while now() < end:
        if libc.ptrace(SEIZE, thread, 0, 0) or libc.ptrace(INTERRUPT, thread, 0, 0):
            raise RuntimeError("a slow disk needs leave to use ptrace")
        os.waitpid(thread, ANY_THREAD)
        time.sleep(0.5)
        libc.ptrace(DETACH, thread, 0, 0)
        time.sleep(0.002)


def stall(victim, _random, seconds):
    """It runs for a moment between pauses that are too short to cost it its locks."""
    end = now() + 3 * seconds
    while now() < end:
        with victim.frozen():
            time.sleep(0.3)
        time.sleep(0.01)
