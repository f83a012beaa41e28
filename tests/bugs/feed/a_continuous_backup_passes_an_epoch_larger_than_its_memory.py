"""S4: `backup --follow` holds all of an epoch in memory, at some hundreds of bytes for each key, so nothing bounds what it takes.

This describes commit 8a8017f. A segment was one file, which was put together in memory, and an epoch is never divided between two.
"""
# Slow set: takes long, takes gigabytes.
from rig import *

ROWS, SHAPE = 1_500_000, dict(gateways=1, journals=1, checkers=1)
CHECK = "SELECT count(*), sum(id), sum(n) FROM t"

with scratch() as folder:
    with Cluster(folder / "cluster", **SHAPE) as c:
        s = Session(c.url)
        s.must("SET ledgerline.patient_reads = on", "CREATE TABLE t (id int PRIMARY KEY, n int)",
               "CREATE PUBLICATION keeps_it_an_ordinary_write FOR TABLE t")
        follow = [BINARY, "backup", "--dir", c.folder, "--to", folder / "backup", "--follow", "--threads=1"]
        follower = subprocess.Popen(follow)
        try:
            while ledgerline("restore", "--check", "--from", folder / "backup").returncode:
                assert follower.poll() is None
                time.sleep(0.5)
            inserts = [f"INSERT INTO t SELECT generate_series({first}, {first + 4999})" for first in range(0, ROWS, 5000)]
            s.must("INSERT INTO t VALUES (-1, 1)", "BEGIN", "UPDATE t SET n = 2", *inserts, "COMMIT", "UPDATE t SET n = 5 WHERE id = 7")
            wanted, until = s.rows(CHECK), "--until=" + s("SELECT to_json(clock_timestamp())")
            while "reaches only" in ledgerline("restore", "--check", "--from", folder / "backup", until).stderr:
                assert follower.poll() is None
                time.sleep(0.5)
            peak_mb = int(Path(f"/proc/{follower.pid}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10
        finally:
            follower.kill()
    print(f"the backup took {peak_mb} MB")
    expect(peak_mb < 200, True, what=f"whether the backup's {peak_mb} MB are under 200")
    restored = ledgerline("restore", "--dir", folder / "restored", "--from", folder / "backup")
    assert restored.returncode == 0, restored.stderr
    with Cluster(folder / "restored", gateways=None, journals=None, checkers=None, subscribers=None) as c:
        expect(Session(c.url, options="-c ledgerline.patient_reads=on").rows(CHECK), wanted, what="the restored rows")
