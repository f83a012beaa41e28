"""S4: 1,280 clients that start on a cold gateway bury all storage processes. Nothing commits, nobody can read, and that goes on for half a minute or more after the clients have left.

journal/ten-times-the-clients.md ("What still falls") admits a collapse, blames the cache, and leaves it unmended. But the storage processes also stop answering `status`, grow by a
gigabyte each, and are replaced as dead. No fault is involved. By reading: a gateway sends each unanswered lookup again to every replica (crates/commit/transaction/src/read/lookups.rs),
with no limit on how many are under way, and storage works through all of them in order, long after their readers have given up.
Fix: bound a gateway's lookups at each replica, as for checkers, and have storage drop those that are stale. It needs storage to be what is short of processors, so this gives storage one core.
"""
# Slow set: takes long, takes gigabytes.
import resource

from rig import *

SCRIPT = "\\set t random(1, 4)\nBEGIN;\n" + "\\set a random(1, 99900)\nSELECT c FROM t:t WHERE id BETWEEN :a AND :a + 99;\n" * 4 + "COMMIT;\n"
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)

with cluster(gateways=1) as c, scratch() as folder:
    a = Session(c.url)
    for t in range(1, 5):
        a.must(f"CREATE TABLE t{t} (id int PRIMARY KEY, c char(120)); INSERT INTO t{t} SELECT n, md5(n::text) FROM generate_series(1, 100000) n")
    a.must("CREATE TABLE small AS SELECT 1 AS id")
    time.sleep(3)
    for pid in c.pids("storage"):
        for thread in os.listdir(f"/proc/{pid}/task"):
            os.sched_setaffinity(int(thread), {max(os.sched_getaffinity(0))})
    (folder / "script").write_text(SCRIPT)
    crowd = subprocess.Popen([POSTGRES / "pgbench", "-n", "-f", folder / "script", "-c", "1280", "-j", "16", "-T", "60", "--max-tries=100", c.url],
                             stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    time.sleep(20)
    assert crowd.poll() is None, "the crowd could not connect"
    crowd.kill()
    time.sleep(10)
    expect((a("SELECT id FROM small"), c.do("status").returncode), (1, 0), what="a read, and the exit code of `status`, ten seconds after the crowd has left")
