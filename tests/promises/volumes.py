"""The scenario `blackouts`. Each machine has an ext4 image of its own, so that a loss of power takes whatever was not synced. It needs root."""
import os
import threading
import time
from pathlib import Path

from cluster import Fleet, shell

MOUNT = "mount -o loop,discard,commit=600 {0}.img {0}"


class FleetOnVolumes(Fleet):
    def found(self):
        for disk in map(self.volume, self.hosts):
            shell(f"mkdir {disk} && truncate -s 8G {disk}.img && mkfs.ext4 -q -T largefile -N 20000 -J size=16 -E lazy_itable_init=0 {disk}.img")
            shell(MOUNT.format(disk))
        super().found()

    def volume(self, host):
        return super().folder(host)

    def folder(self, host):
        return self.volume(host) / "data"

    def lose_unsynced(self, host):
        def writes():
            """Those that are done, and the requests in flight."""
            return Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text().split()[4:9:4]

        disk = self.volume(host)
        device, before = os.stat(disk).st_dev, None
        while before != writes() or before[1] != "0":  # A copy counts only if nothing was written meanwhile
            before = writes()
            shell(f"cp --sparse=always {disk}.img {disk}.new")
        shell(f"umount -l {disk} && mv {disk}.new {disk}.img && " + MOUNT.format(disk))

    def stop(self):
        super().stop()
        for disk in map(self.volume, self.hosts):
            shell(f"umount -l {disk} && mv {disk}.img {disk}")


def blackout(victim, _random, _seconds):
    with victim.dead():
        for host in victim.hosts:
            victim.fleet.lose_unsynced(host)


def blackout_in_scale(victim, random, seconds):
    fleet = victim.fleet
    scale = threading.Thread(target=fleet.rescale)
    scale.start()
    time.sleep(random.uniform(0, 6))
    blackout(victim, random, seconds)
    scale.join()
    fleet.await_health()
    done, text = fleet.command("scale", "--file", fleet.file, timeout=180)
    return None if done else text
