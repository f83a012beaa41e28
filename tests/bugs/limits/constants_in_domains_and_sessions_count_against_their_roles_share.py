"""S4: An ordinary role fills a gateway past its memory limit with folded constants, if they are in domains or in many sessions.

Promises: D60 and D123. Cause: `Catalog::affords` (crates/sql/catalog/src/lib.rs) is not asked for domains, and gives each session with a temporary object an allowance of its own.
"""
# Slow set: takes long, takes gigabytes.
from rig import *
from _roles import log_in
from _watch import megabytes

LIMIT = 512


def domains(eve, url):
    eve.must(";".join(f"CREATE DOMAIN eve.d{n} text CHECK (VALUE <> repeat('a', 1000000)); CREATE TABLE eve.t{n} (x eve.d{n})" for n in range(600)))
    eve.must(*[f"SELECT '(x)'::eve.t{n}" for n in range(600)])


def sessions(eve, url):
    statements = "PERFORM x <> repeat('a', 500000);" * 14
    crowd = [log_in(url, "eve") for _ in range(80)]
    for session in crowd:
        session.must(f"CREATE FUNCTION pg_temp.f (x text) RETURNS void LANGUAGE plpgsql AS $$BEGIN {statements} END$$")
    for session in crowd:
        session.must("SELECT pg_temp.f('x')")


cases = []
for fill in domains, sessions:
    with cluster(gateways=1, gateway_threads=1, gateway_memory=LIMIT, journals=1, checkers=1) as c:
        gateway = c.pids("gateway")[0]
        Session(c.url).must("CREATE USER eve", "CREATE SCHEMA AUTHORIZATION eve")
        with contextlib.suppress(psycopg.errors.OutOfMemory):
            fill(log_in(c.url, "eve"), c.url)
        peak = megabytes(gateway, "VmHWM")
        print(fill.__name__, peak)
        cases.append((f"with {fill.__name__}, a peak of {peak} MB is within {LIMIT}", peak <= LIMIT, True))
expect_all(*cases)
