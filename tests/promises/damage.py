"""The faults of the scenario `damage`. Each gives None, or what went wrong for the operator."""
import contextlib
import json
import os
import shutil
import subprocess
import time
from signal import SIGKILL
from time import monotonic as now

from cluster import await_death, send, shell

BLOCK, GIVEN_UP = 4096, 35  # seconds, after which placement would have replaced a machine


def corrupt_disk(victim, random, _seconds):
    """Overwrites a block that holds something, in each of two files."""
    with victim.dead():
        files = sorted(path for path in victim.data().rglob("*") if path.is_file() and not path.name.startswith("LOG") and any(path.read_bytes()))
        for path in random.sample(files, min(2, len(files))):
            contents = bytearray(path.read_bytes())
            at = random.choice([at for at in range(0, len(contents), BLOCK) if any(contents[at:at + BLOCK])])
            contents[at:at + BLOCK] = random.randbytes(len(contents[at:at + BLOCK]))
            path.write_bytes(contents)
            victim.name += f" {path.name}"


def full_disk(victim, _random, seconds):
    """Moves the machine to a small file system, which is full for a while. It must get over that before it is moved back."""
    fleet, disk = victim.fleet, victim.data()
    shelf = fleet.root / "shelf"
    with victim.dead():
        shell(f"mv {disk} {shelf} && mkdir {disk} && mount -t tmpfs none {disk} && cp -aT {shelf} {disk} && rm -r {shelf}")
    if problem := fleet.await_health():
        return problem
    with victim.frozen():
        time.sleep(0.02)
        shell(f"mount -o remount,size={shutil.disk_usage(disk).used + BLOCK} {disk}")
    time.sleep(2 * seconds)
    shell(f"mount -o remount,size=50% {disk}")
    problem = fleet.await_health()
    with victim.dead():
        shell(f"cp -aT {disk} {shelf} && umount -l {disk} && rmdir {disk} && mv {shelf} {disk}")
    return problem


def stutter(victim, _random, seconds):
    """A slow machine, which stands still for four fifths of every 50 ms."""
    end = now() + 2 * seconds
    while now() < end:
        with victim.frozen():
            time.sleep(0.04)
        time.sleep(0.01)


def crash_loop(victim, random, seconds):
    """Kills one process again and again, at any moment of its start."""
    [one], end = victim.processes, now() + 3 * seconds
    command = command_line(one["pid"])
    while now() < end:
        send(SIGKILL, [pid for pid in victim.fleet.pids(one["machine"]) if command_line(pid) == command])
        time.sleep(random.uniform(0.1, 1.5))


def command_line(pid):
    with contextlib.suppress(OSError), open(f"/proc/{pid}/cmdline") as file:
        return file.read()


def maintenance(victim, random, _seconds):
    """A machine is off for longer than placement waits, and processes of the others crash meanwhile."""
    fleet, [host] = victim.fleet, victim.hosts
    before = {one["node"] for one in fleet.having(machine=host)}
    others = [one for one in fleet.processes if one["machine"] != host and one["role"] in ("sequencer", "journal", "storage")]
    done, text = fleet.command("maintenance", host, "--minutes=5")
    if not done:
        return text
    with victim.dead():
        for one in random.sample(others, 5):
            time.sleep(GIVEN_UP / 5)
            send(SIGKILL, [one["pid"]])
    problem = fleet.await_health()
    lost = before - {one["node"] for one in fleet.having(machine=host)}
    done, text = fleet.command("maintenance", host, "--end")
    return problem or (f"{sorted(lost)} were rebuilt elsewhere" if lost else None if done else text)


def force_rejoin(victim, random, seconds):
    """A machine of the sequencer is gone with its disk, and a second one restarts. In the end an empty machine takes the first one's name."""
    fleet = victim.fleet
    other = random.choice([one["machine"] for one in fleet.having(role="sequencer") if one["machine"] not in victim.hosts])
    with victim.dead():
        fleet.switch_off([other])
        fleet.switch_on([other])
        time.sleep(seconds)
        status = subprocess.run(fleet.operator(other, "status", "--json"), capture_output=True, text=True).stdout
        waiting = [one["node"] for one in json.loads(status)["processes"] if one["state"] == "rejoining"]
        done = subprocess.run(fleet.operator(other, "force-rejoin", *waiting), capture_output=True, text=True)
        time.sleep(seconds)
        shutil.rmtree(victim.data())
    return done.stdout + done.stderr if waiting and done.returncode else None


def put_back(victim, _random, seconds):
    """A running machine is put back to a snapshot: of its logs' and storage's directories, and of the memory in which the logs' witnesses are kept."""
    fleet, [host], shelf = victim.fleet, victim.hosts, victim.fleet.root / "shelf"
    nodes = [one for one in fleet.having(machine=host) if one["role"] in ("journal", "sequencer", "storage")]
    names = ["{role}-{node}".format(**one) for one in nodes]
    with contextlib.ExitStack() as files:
        witnesses = [files.enter_context(open(f"/proc/{one['pid']}/fd/0", "r+b", buffering=0)) for one in nodes if one["role"] != "storage"]
        with victim.frozen():
            time.sleep(0.05)
            memory = [os.pread(witness.fileno(), BLOCK, 0) for witness in witnesses]
            for name in names:
                shutil.copytree(victim.data() / name, shelf / name)
        time.sleep(seconds)
        with victim.frozen():
            send(SIGKILL, [one["pid"] for one in nodes])
            await_death([one["pid"] for one in nodes])
            for name in names:
                shutil.rmtree(victim.data() / name)
                (shelf / name).rename(victim.data() / name)
            for witness, words in zip(witnesses, memory):
                os.pwrite(witness.fileno(), words, 0)
    shelf.rmdir()
