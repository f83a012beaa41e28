"""S2: A backup of 0.4.0 that this release restores keeps a misread unique index, which goes on admitting duplicates, and nothing says so.

Promise: unique indexes are enforced (D50), and "every release restores the backups of all earlier ones".
Cause: only `ledgerline upgrade` calls `rebuild_outdated_indexes` (crates/operate/extract/src/outdated.rs). A restored cluster is born at
version 9, so `status` has no warning, and no page says to run `upgrade` after a restore. (That does mend it.) The same goes for any point in
time from before an upgrade. It holds if the duplicate is refused, or if `restore` or `status` names the index or that command.
Seen 3 of 3 times. 0.4.0 admits the duplicate too. With CONTROL=1 `upgrade` is run on the restored cluster. LEDGERLINE_0_4_0 names the binary of 0.4.0.
"""
# Slow set: takes long.
import rig
from rig import *

this = rig.BINARY
with scratch() as folder:
    rig.BINARY = os.environ["LEDGERLINE_0_4_0"]
    with Cluster(folder / "old") as old:
        Session(old.url).must("CREATE TABLE fees (id integer PRIMARY KEY, event integer, rate real, usual real)",
                              "CREATE UNIQUE INDEX one_fee ON fees (event) WHERE rate IN (1.1, 2.2, usual)", "INSERT INTO fees VALUES (1, 7, 1.1, 5)")
        old.do("backup", "--to", folder / "archive").check_returncode()
    rig.BINARY = this
    restore = ledgerline("restore", "--dir", folder / "new", "--from", folder / "archive")
    restore.check_returncode()
    with Cluster(folder / "new", gateways=None, journals=None, subscribers=None, checkers=None) as new:
        assert new.healthy()
        if os.environ.get("CONTROL"):
            new.do("upgrade").check_returncode()
        said, session = restore.stdout + restore.stderr + " ".join(new.status()["warnings"]), Session(new.url)
        if "one_fee" not in said and "ledgerline upgrade" not in said:
            session("INSERT INTO fees VALUES (2, 7, 1.1, 5)")
            expect(session("SELECT count(*) FROM fees WHERE event = 7 AND rate IN (1.1, 2.2, usual)"), 1, what="rows with one unique key")
