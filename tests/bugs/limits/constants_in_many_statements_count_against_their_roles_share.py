"""S4: A role with no grant still fills a gateway past its memory limit with folded constants, if a routine spreads them over many statements. Other roles then get 53200.

Under a limit of 512 MB the gateway takes about 1,400 MB. Promises: D60 and D123. 0.4.0 has the bug too.
Cause: `Catalog::affords` (crates/sql/catalog/src/lib.rs, 4f3869f1) lets 64 KB pass uncounted, and is asked for each statement's plan, not for each routine.
Seen 3 of 3 on 4f3869f1. With CONTROL=1 the letter is repeated 25 times.
"""
# Slow set: takes long, takes gigabytes.
from rig import *
from _roles import log_in
from _watch import megabytes

LIMIT = 512
STATEMENT = f"PERFORM x <> repeat('a', {25 if os.environ.get('CONTROL') else 25_000});"

with cluster(gateways=1, gateway_threads=1, gateway_memory=LIMIT) as c:
    gateway = c.pids("gateway")[0]
    Session(c.url).must("CREATE USER eve", "CREATE USER reports")
    eve = log_in(c.url, "eve")
    for n in range(300):
        eve(f"CREATE FUNCTION pg_temp.f{n} (x text) RETURNS void LANGUAGE plpgsql AS $$BEGIN {STATEMENT * 100} END$$")
    print({eve(f"SELECT pg_temp.f{n}('x')") for n in range(300)})
    peak = megabytes(gateway, "VmHWM")
    expect_all((f"a peak of {peak} MB is within {LIMIT}", peak <= LIMIT, True),
               ("another role's statement", log_in(c.url, "reports")("SELECT length(repeat(md5(random()::text), 160000))"), 5_120_000))
