"""S4: rows of 64 MiB must get through all that can happen to a row, with each process within a bound on its memory.

They are written, updated by a delta, scanned, kept by an old snapshot, deleted beside a slot, published, backed up, copied to a new
replica, and read after a restart and after a restore. On 95cb781 several of these steps stopped a process or a stream, each of which has its own
reproduction. This one is for what lies between them.
"""
# Slow set: takes long, takes gigabytes.
import hashlib

from rig import *
from _roles import peak_megabytes
from _stream import changes

ROWS, LENGTH = 3, (64 << 20) - 64
FLAGS = dict(gateways=1, storage_memory=256, gateway_memory=2048)
# Only a gateway has a hard limit. The others hold a few copies of a row on its way through them.
MOST_MEGABYTES = dict(gateway=2048, storage=1536)
MOST_MEGABYTES_OF_OTHERS = 1024
SUMMARY = "SELECT id, stock, md5(body) FROM files ORDER BY id"


def body(id):
    return (hashlib.md5(str(id).encode()).hexdigest() * (LENGTH // 32))


def summary(*stocks):
    return [(id, stock, hashlib.md5(body(id).encode()).hexdigest()) for id, stock in enumerate(stocks) if stock is not None]


def patient_session(cluster):
    """How long 64 MiB take is not what is judged here."""
    session = Session(cluster.url)
    session.must("SET ledgerline.patient_reads = on")
    return session


def check_processes(cluster, pids, after):
    processes = cluster.processes()
    expect(pids - {it["pid"] for it in processes}, set(), what=f"the processes that have ended, after {after}")
    for it in processes:
        peak = peak_megabytes(it["pid"])
        print(f"after {after}: {it['role']} {peak} MB")
        if peak > MOST_MEGABYTES.get(it["role"], MOST_MEGABYTES_OF_OTHERS):
            raise Bug(f"after {after}, a {it['role']} has taken {peak} MB")


with scratch() as folder:
    with Cluster(folder / "cluster", **FLAGS) as c:
        session, old, pids = patient_session(c), patient_session(c), set(c.pids())
        session.must("CREATE TABLE files (id int PRIMARY KEY, stock int CHECK (stock >= 0), body text)", "CREATE PUBLICATION shop FOR ALL TABLES",
                     "SELECT pg_create_logical_replication_slot('feed', 'test_decoding')")
        for id in range(ROWS):
            expect(session(f"INSERT INTO files VALUES ({id}, 10, repeat(md5('{id}'), {LENGTH // 32}))"), 1, what="an insert")
        old.must("BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT 1")
        backup = subprocess.Popen([BINARY, "backup", "--dir", c.folder, "--to", folder / "backup", "--follow"], stdout=subprocess.PIPE, text=True)
        try:
            expect(any("Later commits" in line for line in backup.stdout), True, what="whether the full copy was made")
            expect(session("UPDATE files SET stock = stock - 1 WHERE id = 0"), 1, what="a delta")
            expect(session("DELETE FROM files WHERE id = 1"), 1, what="a delete")
            expect(session.rows(SUMMARY), summary(9, None, 10), what="a scan")
            expect(old.rows(SUMMARY), summary(10, 10, 10), what=f"a scan at the old snapshot ({old.complaint})")
            old.must("COMMIT")
            lines = changes(c.url, "feed")
            expect([(line.split(": ")[1], len(line) > LENGTH) for line in lines], [("INSERT", True)] * ROWS + [("UPDATE", True), ("DELETE", False)], what="the stream")
            check_processes(c, pids, "the writes")

            expect(c.do("scale", "--subscribers=4").returncode, 0, what="the exit code of `scale`")
            victim = c.processes("storage")[0]
            send(signal.SIGSTOP, victim["pid"])
            subprocess.run(["rm", "-rf", Path(victim["data_dir"]) / "rows"], check=True)
            send(signal.SIGKILL, victim["pid"])
            time.sleep(2)
            expect((c.healthy(), c.do("verify").returncode), (True, 0), what="health, and the exit code of `verify`, after a lost disk")
            check_processes(c, pids - {victim["pid"]}, "the copies")
            expect(backup.poll(), None, what="the exit code of the backup")
            if (peak := peak_megabytes(backup.pid)) > MOST_MEGABYTES_OF_OTHERS:
                raise Bug(f"the backup has taken {peak} MB")
        finally:
            backup.kill()

    with Cluster(folder / "cluster", gateway_memory=2048, **dict.fromkeys(["gateways", "journals", "subscribers", "checkers", "storage_memory"])) as c:
        expect(patient_session(c).rows(SUMMARY), summary(9, None, 10), what="a scan after a restart")
        check_processes(c, set(), "a restart")

    restore = ledgerline("restore", "--dir", folder / "restored", "--from", folder / "backup")
    expect(restore.returncode, 0, what=f"the exit code of `restore` ({restore.stderr[-200:]})")
    with Cluster(folder / "restored", **dict.fromkeys(["gateways", "journals", "subscribers", "checkers", "storage_memory", "gateway_memory"])) as c:
        expect(patient_session(c).rows(SUMMARY), summary(9, None, 10), what="a scan after a restore")
