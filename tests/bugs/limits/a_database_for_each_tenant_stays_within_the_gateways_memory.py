"""S4: With 250 databases of 50 empty tables, a few short visits to each take a gateway past its memory limit. It stays there with no client left, and refuses statements of a few megabytes.

The whole catalog is a few megabytes. But each thread keeps a catalog for each database that it has served, and each of those
lists the objects and rights of all databases. So the memory grows with threads × databases × the cluster's tables.

Promise: D60 (no client takes a gateway past its memory limit). docs/limits.md says that each thread has "a copy of the catalog".

Cause: `Catalogs::insert` (crates/sql/context/src/services/catalogs.rs) keeps up to 256 catalogs for each thread, by their count alone,
and gives none up when memory is scarce. By reading, the bulk is `Catalog::elsewhere` and the roles' `owns`.

Seen 3 of 3, with about 840 MB under a limit of 512. Control: it holds with CONTROL=1, where all visits go to one of the databases.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long.
from rig import *
from _watch import megabytes

LIMIT, THREADS, DATABASES = 512, 8, 250

with cluster(gateways=1, gateway_threads=THREADS, gateway_memory=LIMIT) as c:
    admin, gateway = Session(c.url), c.pids("gateway")[0]

    def visit(database, text="SELECT count(*) FROM t0"):
        session = Session(f"{c.url.rpartition('/')[0]}/{database}")
        session.must(text)
        return session.connection

    admin.must("CREATE DATABASE model")
    visit("model", ";".join(f"CREATE TABLE t{n} (k int PRIMARY KEY)" for n in range(50))).close()
    time.sleep(1)
    admin.must(*[f"CREATE DATABASE tenant_{n} TEMPLATE model" for n in range(DATABASES)])
    before = megabytes(gateway)
    for number in range(DATABASES):
        visits = [meanwhile(visit, f"tenant_{0 if os.environ.get('CONTROL') else number}") for _ in range(THREADS)]
        for connection in [it.result() for it in visits]:
            connection.close()
    time.sleep(3)
    after = megabytes(gateway)
    print(f"the gateway went from {before} to {after} MB")
    expect_all((f"{after} MB are within {LIMIT}", after <= LIMIT, True),
               ("a statement of 5 MB", admin("SELECT length(repeat(md5(random()::text), 160000))"), 5_120_000))
