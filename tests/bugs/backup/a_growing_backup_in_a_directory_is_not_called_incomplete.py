"""S5: `restore` and `restore --check` call a sound continuous backup incomplete ("the segment before … is missing") if `--follow` adds
a few segments while they list its directory.

A directory is listed in no order, so the listing may have a new segment and lack the one before it. A backup gets 86,400 files a day,
and a standby's grows for life, so its listing comes to take seconds. Here the backup has 1,300 segments, and the command is paused in
the midst of listing them. A new standby's `restore --follow` takes the same path.

Promise: D340 (`restore --check` says how far the backup reaches) and D71.
Cause: `Snapshot::open` in crates/operate/backup/src/snapshot.rs takes any gap in `Store::segments` for a loss, even one beyond the
`reach` that it read before the listing.
Seen: 3 of 3, on ext4.
Control: with CONTROL=1 the command is not paused.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long, depends on a race.
import os
import signal
import subprocess
import time
from pathlib import Path

from _follow import following
from rig import BINARY, cluster, expect


def segments_in(stream):
    return sum(name.isdigit() for name in os.listdir(stream))


def is_amid_listing(pid, folder):
    try:
        handles = [it.name for it in os.scandir(f"/proc/{pid}/fd") if os.readlink(it) == str(folder)]
        return any(0 < int(Path(f"/proc/{pid}/fdinfo/{it}").read_text().split()[1]) < 2**63 - 1 for it in handles)
    except OSError:
        return False


def check(archive, stream):
    for _ in range(100):
        command = subprocess.Popen([BINARY, "restore", "--check", "--from", archive], text=True, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE)
        while command.poll() is None and not is_amid_listing(command.pid, stream):
            pass
        command.send_signal(signal.SIGSTOP)
        time.sleep(0.05)
        is_caught = is_amid_listing(command.pid, stream)
        time.sleep(12 if is_caught and not os.environ.get("CONTROL") else 0)
        command.send_signal(signal.SIGCONT)
        complaint = command.communicate()[1].strip()
        if is_caught:
            return complaint
    raise RuntimeError("no command was caught while it listed")


with cluster() as c:
    archive = c.folder.parent / "archive"
    with following(c, archive):
        time.sleep(2)
    stream = next(archive.glob("*.stream")).resolve()
    # Each start stores a segment at once, which is only quicker than to wait for twenty minutes.
    while (count := segments_in(stream)) < 1300:
        with following(c, archive):
            while segments_in(stream) == count:
                time.sleep(0.002)
    with following(c, archive):
        expect(check(archive, stream), "", what="the complaint of `restore --check`")
