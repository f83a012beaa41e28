"""S5: `scale` loses row locks, with no fault, if there are many to hand over. Transactions that have only locked rows get 40001 (K30).

Ten transactions hold 2,000 rows each, with keys of 1 KB. The cluster has one core, and nothing else runs. On three idle cores it held.
Promise: D177 (a planned change of checkers loses no lock), and D27 (only a fault takes a lock away).
Cause: an heir waits a fixed 400 ms for the last checker's locks (`checker::lock_transfer`), however many they are, and then logs that they "are lost".
It holds with CONTROL=1, which leaves `scale` out.
"""
# Slow set: takes long, depends on a race.
from rig import *

os.sched_setaffinity(0, {min(os.sched_getaffinity(0))})
with cluster(gateways=1, journals=1, checkers=1) as c:
    holders = [Session(c.url) for _ in range(10)]
    holders[0].must("CREATE TABLE pages (site int, url text, PRIMARY KEY (site, url))",
                    "INSERT INTO pages SELECT g % 10, g || repeat('x', 1000) FROM generate_series(1, 20000) g")
    time.sleep(3)
    for checkers in [3, 1, 2] * 2:
        for site, holder in enumerate(holders):
            holder.must("BEGIN", f"SELECT 1 FROM pages WHERE site = {site} FOR UPDATE")
        if not os.environ.get("CONTROL"):
            c.do("scale", f"--checkers={checkers}").check_returncode()
        time.sleep(3)
        answers = [holder("COMMIT") for holder in holders]
        print(f"{c.log.read_text().count('has not sent their locks')} hand-overs have been given up")
        expect(answers, [-1] * 10, what=f"the commits after a change to {checkers} checkers")
