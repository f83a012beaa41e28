"""S5: a transaction that writes nothing fails with 40001 if it began before `scale` changed the checkers, locks rows afterwards, and has read another row that has changed since.

docs/isolation.md says that a transaction that has only locked rows is spared. This one's snapshot must be more than a second older than the change.
Cause: the new checker does not know who held the rows before, and storage keeps no trace of a lock. So the other row may have been changed
by an earlier holder, whose work this transaction has missed (crates/commit/transaction/src/state/vouching.rs).
Fix: have the old checker hand over when it last saw a commit to each key, and not only to those that are locked.
"""
# Slow set: takes long.
import time

from rig import *

with cluster(checkers=2) as c:
    late, other = Session(c.urls[0]), Session(c.urls[0])
    late.must("CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs SELECT generate_series(1, 200); CREATE TABLE news (id int)")
    late.must("BEGIN", "SELECT FROM news")
    other.must("INSERT INTO news VALUES (1)")
    time.sleep(2)
    assert c.do("scale", "--checkers=3").returncode == 0
    expect_all(("a late lock", [late("SELECT id FROM jobs ORDER BY id FOR UPDATE"), late("COMMIT")], [1, -1]))
