"""S2: logical replication stamps a commit that came before an outage as later by the length of that outage.

docs/replication.md says that commit times are "estimated". A warehouse that files orders by Debezium's source time files them wrongly.
crates/sql/publisher/src/sender.rs, `send`, counts epochs back from the present, and epochs stand still while the sequencer does.
Fix: note the time with some cuts, as the marks of a continuous backup do, and estimate from the nearest.
"""
# Slow set: takes long.
import re
from datetime import datetime

from rig import *

with cluster() as c:
    a = Session(c.url)
    a.must("CREATE TABLE orders (id int PRIMARY KEY)")
    receive = [POSTGRES / "pg_recvlogical", "-d", c.url, "--slot", "feed"]
    subprocess.run([*receive, "--create-slot"], check=True)
    a.must("INSERT INTO orders VALUES (1)")
    acknowledged, sequencers = time.time(), c.pids("sequencer")
    time.sleep(2)
    send(signal.SIGSTOP, *sequencers)
    time.sleep(15)
    send(signal.SIGCONT, *sequencers)
    assert c.healthy()
    feed = subprocess.run(["timeout", "5", *receive, "--start", "--file", "-", "-o", "include-timestamp=on"], capture_output=True, text=True)
    stamp = datetime.fromisoformat(re.search(r"COMMIT.*\(at (.*)\)", feed.stdout)[1]).timestamp()
    expect(stamp - acknowledged < 3, True, what=f"that a commit is not stamped {stamp - acknowledged:.0f} s after it was acknowledged")
