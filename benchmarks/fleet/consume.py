#!/usr/bin/env python3
"""usage: consume.py DELAY_SECONDS

After the delay, reads the slot that `host.py slot` has made, and throws its changes away. Every two seconds it adds a line
to this host's results, with how much it has read and how far behind it is. It needs psql and pg_recvlogical.
"""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

from here import CREDENTIALS, NAME, keep, url

SLOT = "behind"
REPORT_INTERVAL_S = 2
LSNS_PER_SECOND = 1000 << 22
LAG = f"SELECT pg_current_wal_lsn() - confirmed_flush_lsn FROM pg_replication_slots WHERE slot_name = '{SLOT}'"


def options() -> list[str]:
    return ["--dbname", url(NAME), "--slot", SLOT]


def seconds_behind() -> str:
    lag = subprocess.run(["psql", "-XAtc", LAG, url(NAME)], capture_output=True, text=True, check=False)
    return f"{float(lag.stdout) / LSNS_PER_SECOND:.1f}" if lag.stdout.strip() else "?"


def main(delay: str) -> int:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
    if CREDENTIALS:
        os.environ["PGPASSWORD"] = Path(CREDENTIALS, "password").read_text().strip()
    time.sleep(float(delay))
    command = ["pg_recvlogical", *options(), "--start", "--no-loop", "--status-interval=1", "--fsync-interval=1", "--file=-"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as consumer:
        try:
            total, next_report = 0, 0.0
            while consumer.stdout and (data := os.read(consumer.stdout.fileno(), 1 << 20)):
                total += len(data)
                if time.monotonic() >= next_report:
                    keep("consumer", f"{time.time():.0f} {total / 1e6:.1f} MB read, {seconds_behind()} s behind\n")
                    next_report = time.monotonic() + REPORT_INTERVAL_S
        finally:
            consumer.kill()
    keep("consumer", f"{time.time():.0f} the stream has ended\n")
    return 1


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]) if len(sys.argv) == 2 else __doc__)
