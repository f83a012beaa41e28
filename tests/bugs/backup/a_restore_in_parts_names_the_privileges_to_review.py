"""S5: After a restore in parts of a backup of 0.4.0, nothing names the privileges that a former owner has kept, and she still reads the column.

A whole restore prints the `REVOKE` as a warning. No part does, and neither does the `ledgerline upgrade` that docs/backup.md asks for
afterwards. So the largest clusters, which restore in parts, never hear of the review.

Promise: D617, "a restore of an older backup warns", and docs/upgrade.md, "A restore of an older backup prints the same list as a warning".

Cause (read, and shown by the control): `restore` in crates/operate/ledgerline/src/backups.rs skips `finish_restore` for a part, since
"other parts may still be loading". But `backup::restore` returns only once all are done. `upgrade` asks only below version 10.

Fix: have part 0 call `finish_restore`.

Showed in 3 of 3 runs. 0.4.1 has no review. CONTROL=1 restores in one piece.
"""
# Expected to fail until its bug is fixed.
import rig
from _machines import *

parts = ["0/1"] if os.environ.get("CONTROL") else ["0/2", "1/2"]

with scratch() as folder:
    this, rig.BINARY = rig.BINARY, os.environ["LEDGERLINE_0_4_0"]
    with Cluster(folder / "old") as old:
        Session(old.url).must("CREATE ROLE former LOGIN", "CREATE TABLE cards (id int, number text)", "INSERT INTO cards VALUES (1, 'secret')",
                              "ALTER TABLE cards OWNER TO former", "GRANT SELECT (number) ON cards TO former", "ALTER TABLE cards OWNER TO ledgerline")
        old.do("backup", "--to", folder / "archive").check_returncode()
    rig.BINARY = this
    with fleet(*THREE) as f:
        commands = [meanwhile(machine.do, "restore", "--from", folder / "archive", "--part", part) for machine, part in zip(f.machines, parts)]
        outcomes = [it.result() for it in commands] + [f[0].do("upgrade")]
        said = "".join(it.stdout + it.stderr for it in outcomes)
        print(said)
        assert all(it.returncode == 0 for it in outcomes[:-1])
        assert Session(f[0].url, user="former")("SELECT number FROM cards") == "secret"
        expect("REVOKE SELECT (number)" in said, True, what="whether any command has named the privilege")
