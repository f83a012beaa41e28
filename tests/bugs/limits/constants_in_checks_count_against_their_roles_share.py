"""S4: A role with no grant at all fills a gateway past its memory limit with short checks, such as `x <> repeat('a', 400000)`. Other roles then get 53200.

The definitions weigh a few hundred bytes each, so they are far within the role's share. But a read of the table folds its checks
into 3 MB of constants, which the thread keeps until the next change of schema. No statement is large enough to be refused,
and nobody is charged for what stays. 300 empty tables took a gateway that is limited to 512 MB to about 1,000 MB.

Promise: D60 (no client takes a gateway past its memory limit) and D123 (beyond its share, that role alone pays).

Cause: `Binder::layout` (crates/sql/planner/src/bind/stored.rs) gives each table's bound expressions to `Catalog::keep_derived`
(crates/sql/catalog/src/lib.rs), which has no bound. `Object::weight_bytes` counts only the text.

Seen 3 of 3. Control: it holds with CONTROL=1, where the checks repeat their letter 400 times.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _roles import log_in
from _watch import megabytes

LIMIT, TABLES = 512, 300
CHECKS = ", ".join(f"CHECK (x <> repeat('{letter}', {400 if os.environ.get('CONTROL') else 400_000}))" for letter in "abcdefgh")

with cluster(gateways=1, gateway_threads=1, gateway_memory=LIMIT) as c:
    gateway = c.pids("gateway")[0]
    Session(c.url).must("CREATE USER eve", "CREATE USER reports")
    eve = log_in(c.url, "eve")
    answers = {eve(f"CREATE TEMP TABLE t{number} (x text, {CHECKS})") for number in range(TABLES)}
    answers |= {eve(f"SELECT count(*) FROM t{number}") for number in range(TABLES)}
    peak = megabytes(gateway, "VmHWM")
    print(f"the role got {answers}, and the gateway took {peak} MB")
    expect_all((f"a peak of {peak} MB is within {LIMIT}", peak <= LIMIT, True),
               ("another role's statement of 5 MB", log_in(c.url, "reports")("SELECT length(repeat(md5(random()::text), 160000))"), 5_120_000))
