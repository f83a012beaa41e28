"""S4: If a file of commits is missing from the backup, `promote` seals it first and fails afterwards, so neither cluster takes commits.

The healthy primary meets the seal and gives 25006, and the standby goes on refusing logins. The missing file could have been seen beforehand.

Promises: D355, D72 ("a damaged file is named before anything is written").
Cause: `promote` in crates/operate/backup/src/standby.rs calls `put_seal` before it has looked for the segments that it lacks.
Seen 3 of 3. Control: with CONTROL=1 no file is lost.
"""
# Expected to fail until its bug is fixed.
from _standby import pair
from rig import *


def takes_commits(url):
    with contextlib.suppress(psycopg.OperationalError):
        return Session(url)("INSERT INTO orders VALUES (0)") == 1
    return False


with pair() as p:
    session = Session(p.primary.url)
    session.must("CREATE TABLE orders (id int)")
    p.start("backup")
    p.start("restore")
    p.await_standby()
    p.kill("restore")
    applied = set(p.archive.rglob("*"))
    for order in range(4):
        session.must(f"INSERT INTO orders VALUES ({order})")
        time.sleep(1)
    lost = min(set(p.archive.rglob("*")) - applied)
    if not os.environ.get("CONTROL"):
        lost.unlink()
    promotion = p.promote()
    time.sleep(3)
    expect([takes_commits(it.url) for it in (p.primary, p.standby)], [True, False], [False, True],
           what=f"whether the primary and the standby take commits ({promotion.stderr.strip()})")
