"""S5: over a slow link that they share, all three replicas send each long row. So a read can fail with 40001 although its row needs under a second.

A gateway asks the next replica after 100 ms at most (`Reads::review` in crates/commit/transaction/src/read/lookups.rs), also while the first answer is arriving.
Here one copy needs 0.8 s, and three need 2.4 s.

Not tried: asking nobody else while bytes arrive. One replica behind a bad link would then fail reads that now go around it.
"""
# Slow set: judges a time.
from rig import *
from _machines import *

in_a_network_of_its_own()
with fleet(*THREE, "gateway = 1", tuning=["--gateway-cache=0"]) as f:
    one = Session(f[3].url)
    one.must("CREATE TABLE letters (box int, id int, body text, PRIMARY KEY (box, id))",
             *(f"INSERT INTO letters SELECT 1, {id}, string_agg(md5(random()::text), '') FROM generate_series(1, 50000)" for id in range(12)))
    # The rows are not to be on their way to storage any more.
    time.sleep(2)
    limit_network(16)
    expect(one("SELECT max(length(body)) FROM letters WHERE random() < 2"), 1600000)
