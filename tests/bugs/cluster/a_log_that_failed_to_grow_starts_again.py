"""S4: At f5dc6790, a thin volume refuses writes while a log file grows. Once the volume has room again, its replicas still fail at each start with EIO, until a reboot.

After such a failed sync, ext4 has the new blocks only in the page cache, and refuses to read them from the disk. The restarted replica drops
that cache, and replays with direct reads (crates/base/consensus/src/disk/file.rs).

Fix: write those blocks again from the cache. This needs root and a loop device.
"""
# Slow set: takes long.
import contextlib
import os
import signal
import subprocess
import sys
import time

from rig import Cluster, Session, expect, meanwhile, scratch

if not os.environ.get("OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], os.environ | {"OWN_MOUNTS": "1"})


def run(*words):
    subprocess.run(list(map(str, words)), check=True, capture_output=True)


with scratch() as folder:
    pool, disk = folder / "pool", folder / "disk"
    volume = pool / "volume"
    pool.mkdir()
    disk.mkdir()
    run("mount", "-t", "tmpfs", "-o", "size=510m", "none", pool)
    try:
        run("truncate", "-s", "500M", volume)
        run("mkfs.ext4", "-q", "-b", 4096, "-E", "lazy_itable_init=0", volume)
        run("fallocate", "-l", "500M", volume)
        run("mount", "-o", "loop", volume, disk)
        with Cluster(disk / "cluster", journals=1) as c:
            session = Session(c.url)
            session.must("CREATE TABLE orders (id integer PRIMARY KEY, body bytea)")
            run("fstrim", disk)
            with contextlib.suppress(OSError), open(pool / "ballast", "ab", buffering=0) as ballast:
                while ballast.write(bytes(1 << 20)):
                    pass
            meanwhile(session, "INSERT INTO orders VALUES (0, %s)", [os.urandom(2 << 20)])
            time.sleep(4)
            (pool / "ballast").unlink()
            assert c.log.read_text().count("stopping") >= 2
            expect(c.healthy(40), True, what=f"whether the cluster is healthy again ({c.log.read_text()[-300:]})")
            Session(c.url).must(*[f"INSERT INTO orders VALUES ({number})" for number in range(1, 51)])
            os.killpg(c.up.pid, signal.SIGKILL)

        time.sleep(2)
        run("umount", disk)
        run("mount", "-o", "loop", volume, disk)
        with c:
            expect(Session(c.url)("SELECT count(*) FROM orders WHERE id > 0"), 50, what="the count of 50 acknowledged orders")
    finally:
        subprocess.run(["umount", "--lazy", disk, pool])
