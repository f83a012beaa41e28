"""S5: `backup --follow` stops storing commits for as long as its machine's certificate files do not work together, while every other process keeps the old ones and goes on.

A renewal that has replaced `node.key` and not yet `node.pem` is enough. The cluster goes on acknowledging commits, the command stays
alive, and nothing more reaches the backup or a standby. A disaster then loses all commits since, and after a day the slot is lost.
`restore --follow` uses the same code.

Promise: D589, D190 and D338, and docs/audit.md: "If the new files do not work together, a process keeps the old ones".

Cause (read, and the command's log says so): `Target::outlast` in crates/operate/ledgerline/src/backups/standby.rs interrupts the work
whenever the text of the files changes (`way_in`), and drops its working `Certificates`, which would have kept the old files.
`reach` then makes new ones from the unusable files, and fails each second with "keys may not be consistent: KeyMismatch".
A certificate of an authority that is not trusted yet does the same.

Showed in 3 of 3 runs on 3c6d0995. CONTROL=1 leaves the files alone.
"""
# Slow set: takes long.
import shutil

from rig import *

with scratch() as folder:
    credentials, other, archive = folder / "credentials", folder / "other", folder / "archive"
    for place in credentials, other:
        ledgerline("certificates", "--out", place).check_returncode()
    os.environ["PGPASSWORD"] = (credentials / "password").read_text().strip()
    with Cluster(folder / "cluster", gateways=1, journals=1, checkers=1, credentials=credentials) as c:
        Session(c.url).must("CREATE TABLE orders (id int PRIMARY KEY)")
        follow = subprocess.Popen([BINARY, "backup", "--dir", c.folder, "--to", archive, "--follow"], stdout=subprocess.PIPE,
                                  stderr=open(folder / "follow.log", "w"), text=True)
        try:
            assert any("Later commits" in line for line in follow.stdout)
            key = (credentials / "node.key").read_text()
            if not os.environ.get("CONTROL"):
                shutil.copy(other / "node.key", credentials / "node.key")
            time.sleep(3)
            Session(c.url).must("INSERT INTO orders VALUES (1)")
            time.sleep(15)
            assert follow.poll() is None
        finally:
            follow.kill()
        print((folder / "follow.log").read_text()[-300:])
        (credentials / "node.key").write_text(key)
        c.do("restore", "--from", archive, "--table", "orders").check_returncode()
        expect(Session(c.url)("SELECT count(*) FROM orders_restored"), 1, what="the orders in the backup, 15 s after one was committed")
