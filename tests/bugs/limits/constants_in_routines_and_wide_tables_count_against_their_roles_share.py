"""S4: A role with no grant still fills a gateway past its memory limit with folded constants, if they are in PL/pgSQL functions, or in the checks of tables with many columns. Other roles then get 53200.

Under a limit of 512 MB the gateway takes about 800 MB for either.
Promise: D60 and D123.
Cause: c96dcb13 bounds only a table's layout, and that to 64 times its weight (`MOST_GROWTH_OF_LAYOUT`, crates/sql/planner/src/bind/stored.rs),
which for a whole share is more than the gateway has. A routine's code (`keep_derived` in crates/sql/executor/src/routine/code.rs) seems to have no bound.
0.4.0 has both. Seen 3 of 3 times. With CONTROL=1 the letters are repeated 300 times.
"""
# Slow set: takes long, takes gigabytes.
from rig import *
from _roles import log_in
from _watch import megabytes

LIMIT, OBJECTS = 512, 300
TESTS = [f"x <> repeat('{letter}', {300 if os.environ.get('CONTROL') else 300_000})" for letter in "abcdefgh"]
PARTS = ["x text", *[f"c{number} int" for number in range(300)], *[f"CHECK ({it})" for it in TESTS]]
BODY = f"BEGIN RETURN {' AND '.join(TESTS)}; END"
KINDS = {"functions": [f"CREATE FUNCTION pg_temp.f@ (x text) RETURNS boolean LANGUAGE plpgsql AS $${BODY}$$", "SELECT pg_temp.f@('x')"],
         "wide tables": [f"CREATE TEMP TABLE t@ ({', '.join(PARTS)})", "SELECT count(*) FROM t@"]}

cases = []
for kind, statements in KINDS.items():
    with cluster(gateways=1, gateway_threads=1, gateway_memory=LIMIT) as c:
        gateway = c.pids("gateway")[0]
        Session(c.url).must("CREATE USER eve", "CREATE USER reports")
        eve = log_in(c.url, "eve")
        print(kind, {eve(it.replace("@", str(number))) for it in statements for number in range(OBJECTS)})
        peak, answer = megabytes(gateway, "VmHWM"), log_in(c.url, "reports")("SELECT length(repeat(md5(random()::text), 160000))")
        cases += [(f"{kind}: a peak of {peak} MB is within {LIMIT}", peak <= LIMIT, True), (f"{kind}: another role's statement", answer, 5_120_000)]
expect_all(*cases)
