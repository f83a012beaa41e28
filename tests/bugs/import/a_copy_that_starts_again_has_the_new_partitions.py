"""S4: an import whose copy starts again fails for good with 23514, if the source has filled a new partition meanwhile.

Here the importer is killed during its copy, and the snapshot is lost, as by a restart of the source or an hour's wait.
docs/import.md says that neither that nor a new partition needs anything from the operator.

Promises: D78 (it resumes after a kill), D377.
Cause: `Import::copy` in crates/operate/import/src/steps.rs does not rearrange the target's partitions, as following and the cut-over do.
Seen 3 of 3. It holds with CONTROL=1, which adds no partition.
"""
# Expected to fail until its bug is fixed.
from rig import *

with postgres() as old, cluster() as new:
    source, target, words = Session(old.url), Session(new.url), ["import", "--from", old.url, "--to", new.url, "--follow"]
    source.must("CREATE TABLE orders (id int PRIMARY KEY) PARTITION BY RANGE (id)", "CREATE TABLE orders_0 PARTITION OF orders FOR VALUES FROM (0) TO (100000)",
                "INSERT INTO orders SELECT generate_series(1, 50000)")
    with subprocess.Popen([BINARY, *words, "--jobs=1", "--piece-size=8"], stderr=subprocess.PIPE, text=True) as first:
        next(line for line in first.stderr if line.startswith("Copying"))
        first.kill()
    source.must("SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity WHERE application_name LIKE 'ledgerline%'")
    if not os.environ.get("CONTROL"):
        source.must("CREATE TABLE orders_1 PARTITION OF orders FOR VALUES FROM (100000) TO (200000)", "INSERT INTO orders VALUES (100000)")
    for _ in range(2):
        with subprocess.Popen([BINARY, *words], stderr=subprocess.PIPE, text=True) as again:
            follows = any(print(line, end="") or line.startswith("Following") for line in again.stderr)
            again.kill()
    expect(follows, True, what="whether the import goes on")
    expect(target("SELECT count(*) FROM orders"), source("SELECT count(*) FROM orders"))
