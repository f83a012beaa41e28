"""S1: The volume under a journal's replicas refuses writes for a moment, as a thin one does when its pool is full. The cluster recovers and is healthy. All that it acknowledges next is lost by an orderly reboot that comes before storage has flushed, which takes up to 20 s. It never serves again.

After a failed fdatasync, Linux keeps the pages that it could not write, and marks them clean. The restarted replica's `sync_data` (`Writer::open` in
crates/base/consensus/src/disk/file.rs) so writes nothing, and its replay takes the cache for the disk. Its next segment names an end of the last one that the disk does not have.
After the reboot `Segments::replay` finds the chain broken there, and deletes all later segments, although each of them was synced.

Fix: drop each file's cached pages (POSIX_FADV_DONTNEED) after that sync, before the replay. This needs root, a loop device and `filefrag`.
"""
# Slow set: takes long.
import re

from rig import *

if not os.environ.get("OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], os.environ | {"OWN_MOUNTS": "1"})

BLOCK = 4096


def run(*words):
    return subprocess.run(list(map(str, words)), check=True, capture_output=True, text=True).stdout


def give_zeros_to_the_pool(file):
    """It changes no byte of the volume. A thin volume does the same for any block that a snapshot shares."""
    contents = file.read_bytes()
    for first, last, place in re.findall(r"^ *\d+: +(\d+)\.\. +(\d+): +(\d+)\.\.", run("filefrag", "-v", file), re.M):
        for block in range(int(first), int(last) + 1):
            if not any(contents[block * BLOCK:][:BLOCK]):
                run("fallocate", "--punch-hole", "-o", (int(place) + block - int(first)) * BLOCK, "-l", BLOCK, volume)


with scratch() as folder:
    pool, disk = folder / "pool", folder / "disk"
    volume = pool / "volume"
    pool.mkdir(), disk.mkdir()
    run("mount", "-t", "tmpfs", "-o", "size=340m", "none", pool)
    try:
        run("truncate", "-s", "330M", volume)
        run("mkfs.ext4", "-q", "-b", BLOCK, "-E", "lazy_itable_init=0", volume)
        run("fallocate", "-l", "330M", volume)
        run("mount", "-o", "loop", volume, disk)
        with Cluster(disk / "cluster", journals=1) as c:
            session = Session(c.url)
            session.must("CREATE TABLE orders (id integer PRIMARY KEY, body bytea)")
            time.sleep(2)
            for file in c.folder.glob("journal-*/*.log"):
                give_zeros_to_the_pool(file)
            with contextlib.suppress(OSError), open(pool / "ballast", "ab", buffering=0) as ballast:
                while ballast.write(bytes(BLOCK)):
                    pass
            unlucky = meanwhile(session, "INSERT INTO orders VALUES (0, %s)", [os.urandom(BLOCK)])
            time.sleep(0.5)
            (pool / "ballast").unlink()
            print("the commit that met the full pool:", unlucky.result(), "and failed syncs:", c.log.read_text().count("stopping"))
            assert c.log.read_text().count("stopping") >= 3 and c.healthy(20)
            session = Session(c.url)
            session.must(*[f"INSERT INTO orders VALUES ({id})" for id in range(1, 51)])

        time.sleep(1)
        run("umount", disk)
        run("mount", "-o", "loop", volume, disk)
        up = subprocess.Popen([BINARY, "up", "--dir", c.folder, f"--port={c.port}"], stdout=subprocess.DEVNULL, stderr=open(c.log, "w"))
        try:
            time.sleep(2)
            c.healthy(20)
            print(c.do("status").stdout.split("\n\n")[0], c.log.read_text()[:600], sep="\n")
            try:
                count = Session(c.url)("SELECT count(*) FROM orders WHERE id > 0")
            except psycopg.OperationalError as error:
                count = str(error)[-60:]
            expect(count, 50, what="the count of 50 acknowledged orders")
        finally:
            up.terminate()
            up.wait()
    finally:
        subprocess.run(["umount", "--lazy", disk, pool])
