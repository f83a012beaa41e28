"""Images of the disks of a fleet's machines."""
import re
import shutil
import signal
import time


def cut_power(fleet):
    for machine in fleet.machines:
        if machine.run:
            machine.signal(signal.SIGKILL)
    for machine in fleet.machines:
        machine.kill()


def take_images(machines):
    for machine in machines:
        shutil.copytree(machine.folder, machine.folder.with_suffix(".image"), ignore=shutil.ignore_patterns(".s.*"))


def put_back(machines):
    for machine in machines:
        machine.wipe()
        shutil.copytree(machine.folder.with_suffix(".image"), machine.folder)


def start(machines):
    for machine in machines:
        machine.start()
    time.sleep(1)


def await_named(fleet, machines, seconds=45):
    """Gives the hosts that `status` says have seen another history, once they include those of these machines."""
    deadline = time.monotonic() + seconds
    while True:
        losses = " ".join(fleet.status()["losses"])
        named = [it.host for it in fleet.machines if re.search(rf"on {re.escape(it.host)}\b", losses)]
        if all(it.host in named for it in machines) or time.monotonic() > deadline:
            return named
        time.sleep(1)
