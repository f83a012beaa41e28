"""Counts this host's packets by the peer's role and the way that they take, as the kernel saw them."""

import contextlib
import re
import socket
import subprocess
from collections.abc import Iterator

from here import PLAN, port


class Links:
    def __init__(self) -> None:
        self.roles: dict[str, str] = {}
        self.switch, self.clients = str(port("first_node") - 1), port("clients")
        for host, role in re.findall(r'host = "([^"]+)".*run = \{ (\w+)', PLAN.read_text()):
            with contextlib.suppress(OSError):
                self.roles[socket.gethostbyname(host)] = role

    def read(self) -> Iterator[tuple[str, str, list[int]]]:
        """Each open connection to another host: its kind, its two ends, and its running totals.

        Those are the packets with data and the bare acknowledgements that it sent, the same that it got, and its repeats.
        """
        listing = ""
        with contextlib.suppress(OSError):
            command = ["ss", "-tinHO4", f"not ( sport = :{self.clients} or dport = :{self.clients} )"]
            listing = subprocess.run(command, capture_output=True, text=True, check=False).stdout
        for line in listing.splitlines():
            near, far = line.split()[3:5]
            (here, near_port), (there, far_port) = near.split(":"), far.split(":")
            if there != here and there in self.roles:
                counts = {name: int(count) for name, count in re.findall(r"(\w*segs_\w+|retrans):(?:\d+/)?(\d+)", line)}
                totals = []
                for way in "out", "in":
                    data = counts.get(f"data_segs_{way}", 0)
                    totals += [data, counts.get(f"segs_{way}", 0) - data]
                way = "switch" if self.switch in (near_port, far_port) else "direct"
                yield f"{self.roles[there]}/{way}", f"{near} {far}", [*totals, counts.get("retrans", 0)]
