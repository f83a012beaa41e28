"""This host's share of a disturbance. What it does goes into the results, with its Unix time."""

import argparse
import json
import signal
import sys
import time
from pathlib import Path

from here import NAME, OUT, Metrics, hosts, nodes, started

sys.path.append(str(Path(__file__).resolve().parents[1] / "resilience"))
from cluster import frozen, pause_one_percent, signal_all

# Hosts may begin this far apart. A replica must have led for so long to be killed, or its successor would be too.
SKEW_S = 3


def note(event, **details):
    with open(OUT / f"{NAME}.events", "a") as events:
        print(json.dumps({"at": round(time.time(), 3), "event": event, **details}), file=events)


def journals(options):
    """Pauses every replica of every journal for 1% of the time, each at times of its own."""

    def pause(place):
        note("journal paused", ms=options.pause_ms)
        return list(nodes("journal"))[place : place + 1]

    if count := len(nodes("journal")):
        pause_one_percent(range(count), pause, options.pause_ms / 1000, options.seconds)


def subscriber(options):
    """Freezes one storage process of the whole cluster."""
    if hosts("storage")[0] == NAME:
        with frozen(list(nodes("storage"))[:1]):
            note("subscriber frozen")
            try:
                time.sleep(options.seconds)
            finally:
                note("subscriber thawed")


def sequencer(_):
    """Kills the sequencer's leader, three seconds later. Its supervisor restarts it."""
    metrics = Metrics()

    def leads():
        return any(metrics.read(port).get(("leader", "")) for port, role in metrics.roles.items() if role == "sequencer")

    if leads():
        time.sleep(SKEW_S)
        if leads():
            signal_all(nodes("sequencer"), signal.SIGKILL)
            note("sequencer's leader killed")


def storage(_):
    """Kills the last host with storage: all of its nodes, and the supervisor that would restart them."""
    if hosts("storage")[-1] == NAME:
        signal_all([*started("supervisor"), *nodes()], signal.SIGKILL)
        note("a storage machine is lost")


KINDS = {kind.__name__: kind for kind in (journals, subscriber, sequencer, storage)}


def parse(arguments):
    kinds = "\n".join(f"{name:12}{kind.__doc__}" for name, kind in KINDS.items())
    parser = argparse.ArgumentParser("disturb", epilog=kinds, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("kind", choices=KINDS)
    for name, default in dict(after=0, seconds=3600, pause_ms=100).items():
        parser.add_argument(f"--{name.replace('_', '-')}", type=float, default=default, help="default: %(default)s")
    return parser.parse_args(arguments)


if __name__ == "__main__":
    options = parse(sys.argv[1:])
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    time.sleep(options.after)
    KINDS[options.kind](options)
