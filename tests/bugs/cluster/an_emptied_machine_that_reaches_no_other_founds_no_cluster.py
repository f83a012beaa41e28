"""S1: A machine that has lost its disk, and goes through `init` while it reaches no other, must not take the cluster for a new one.

Promises: B2 and D3. A pod does that while the chart's `newCluster` is on. 0.4.0's manual warned that it could lose commits.
"""
# Slow set: takes long.
from _machines import *

with fleet(*THREE) as f:
    emptied, keeper, laggard = f.machines
    session = Session(emptied.url)
    session.must("CREATE TABLE orders (id int PRIMARY KEY)")
    laggard.kill()
    time.sleep(2)
    session.must("INSERT INTO orders SELECT generate_series(1, 100)")
    keeper.signal(signal.SIGSTOP)
    emptied.wipe()
    emptied.init().check_returncode()
    emptied.start()
    time.sleep(4)
    # These two are a majority, and neither has the orders.
    laggard.start()
    time.sleep(6)
    keeper.signal(signal.SIGCONT)
    expect(f.healthy(), True, what="whether the cluster becomes healthy")
    expect(answer_at(emptied.url, "SELECT count(*) FROM orders"), 100)
