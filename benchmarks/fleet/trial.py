#!/usr/bin/env python3
"""usage: trial.py STEPS HOST...

Takes this host through a file of steps, in time with the others, and ends by itself. Start it on all hosts at once,
with the same arguments. Each has its own copy of the steps, and tells the first host only how each one ended.

A line of STEPS is one of these, and may use the environment's variables:

  NAME=VALUE                 Sets a variable for the later steps, such as one of host.py's
  SECONDS COMMAND ARGUMENT…  Runs a command of host.py, for at most that long. If it fails anywhere, the trial ends
  SECONDS? COMMAND …         The same, but the trial goes on after a failure, as after a rate that did not hold
  STEP & STEP…               Runs several side by side

A host that falls silent is left behind, so a trial outlasts the loss of any machine but the first.
However a trial ends, each host then runs `host.py stop`, unless FLEET_STAY is set. That leaves the cluster to a further trial,
whose rates may follow from this one's.
"""

import contextlib
import json
import os
import shlex
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from string import Template

from here import NAME, OUT, keep

HOST_PY = Path(__file__).with_name("host.py")
PORT = int(os.environ.get("FLEET_TRIAL_PORT", "9390"))
# How far apart the hosts may be started.
GATHERING_S = 90
# How long after a step's deadline a host is still waited for.
GRACE_S = 10
HELD, FAILED = b"+", b"-"


@dataclass
class Step:
    seconds: float
    may_fail: bool
    arguments: list[str]
    environment: dict[str, str]

    def run(self) -> bool:
        with subprocess.Popen([sys.executable, HOST_PY, *self.arguments], env=self.environment, process_group=0) as process:
            try:
                return process.wait(self.seconds) == 0 or self.may_fail
            except subprocess.TimeoutExpired:
                print(f"`{shlex.join(self.arguments[:2])}` has passed its {self.seconds:.0f} s", flush=True)
                os.killpg(process.pid, signal.SIGKILL)
                return self.may_fail


def parse(text: str) -> Iterator[list[Step]]:
    """Yields the steps of each line."""
    environment = dict(os.environ)
    for line in text.splitlines():
        if not line.strip() or line.startswith("#"):
            continue
        line = Template(line).substitute(environment)
        name, is_setting, value = line.partition("=")
        if is_setting and name.isidentifier():
            environment = environment | {name: value}
        else:
            commands = map(shlex.split, line.split(" & "))
            yield [Step(float(limit.removesuffix("?")), limit.endswith("?"), words, environment) for limit, *words in commands]


def hear(connection: socket.socket, deadline: float) -> bytes:
    """Nothing if the other end has gone, or stays silent."""
    with contextlib.suppress(OSError):
        connection.settimeout(max(0.01, deadline - time.monotonic()))
        return connection.recv(1)
    return b""


class Meeting:
    """Where the hosts wait for each other after each step."""

    def __init__(self, hosts: list[str]) -> None:
        self.leads = hosts[0] == NAME
        self.peers: list[socket.socket] = []
        deadline = time.monotonic() + GATHERING_S
        if self.leads:
            with socket.create_server((NAME, PORT), backlog=len(hosts)) as server:
                server.settimeout(GATHERING_S)
                self.peers = [server.accept()[0] for _ in hosts[1:]]
        while not self.leads and not self.peers:
            try:
                self.peers = [socket.create_connection((hosts[0], PORT), GRACE_S)]
            except OSError:
                if time.monotonic() > deadline:
                    raise
                time.sleep(0.5)

    def all_held(self, held: bool, deadline: float) -> bool:
        if not self.leads:
            self.tell(held)
            return hear(self.peers[0], deadline + 2 * GRACE_S) == HELD
        answers = {peer: hear(peer, deadline + GRACE_S) for peer in self.peers}
        self.peers = [peer for peer, answer in answers.items() if answer]
        if silent := len(answers) - len(self.peers):
            print(f"{silent} silent hosts are left behind", flush=True)
        held = held and FAILED not in answers.values()
        self.tell(held)
        return held

    def tell(self, held: bool) -> None:
        for peer in self.peers:
            with contextlib.suppress(OSError):
                peer.sendall(HELD if held else FAILED)


def main(path: str, hosts: list[str]) -> str | None:
    lines = list(parse(Path(path).read_text()))
    OUT.mkdir(parents=True, exist_ok=True)
    meeting = Meeting(hosts)
    began = time.monotonic()
    try:
        if not meeting.all_held(True, began + GATHERING_S):
            return "the hosts did not meet"
        for number, steps in enumerate(lines):
            title = " & ".join(shlex.join(step.arguments)[:80] for step in steps)
            if meeting.leads:
                print(f"== {time.monotonic() - began:.0f} s: {title}", flush=True)
            deadline, step_began = time.monotonic() + max(step.seconds for step in steps), time.time()
            with ThreadPoolExecutor(len(steps)) as pool:
                held = all(pool.map(Step.run, steps))
            keep("steps", json.dumps({"step": number, "title": title, "began": step_began, "ended": time.time()}) + "\n")
            if not meeting.all_held(held, deadline):
                return f"the trial ends, since this failed on some host: {title}"
    finally:
        subprocess.run([sys.executable, HOST_PY, "logs" if os.environ.get("FLEET_STAY") else "stop"], check=False)
    return None


if __name__ == "__main__":
    sys.exit(main(sys.argv[1], sys.argv[2:]) if sys.argv[2:] else __doc__)
