"""S4: sessions that make savepoints take a gateway past --gateway-memory, as the system counts it.

Seen on 782cca0b, with a limit of 256 MB: one session took it to 278 MB, a hundred to 323 MB and a thousand to 489 MB.
Only what was allocated counted, without the program's code and the allocator's waste.
"""
# Slow set: takes long.
import resource

from rig import *
from _roles import *

LIMIT = 256
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)

for sessions in 1, 100, 1000:
    with cluster(gateways=1, gateway_memory=LIMIT) as c:
        gateway = c.pids("gateway")[0]
        Session(c.url).must("CREATE USER eve", "CREATE USER shop")
        growing = crowd = [log_in(c.url, "eve") for _ in range(sessions)]
        for eve in crowd:
            eve.must(";".join(f"SET own.s{number} = '{'x' * 200}'" for number in range(200)), "BEGIN")
        while growing and peak_megabytes(gateway) <= LIMIT:
            growing = [eve for eve in growing if eve("SAVEPOINT s; SET LOCAL own.n = 1;" * 50) == -1]
        expect_all((f"whether {peak_megabytes(gateway)} MB for {sessions} sessions are within the limit", peak_megabytes(gateway) <= LIMIT, True),
                   ("another role's query", log_in(c.url, "shop")("SELECT count(*) FROM generate_series(1, 1000)"), 1000),
                   ("the rollbacks", {eve("ROLLBACK") for eve in crowd}, {-1}))
