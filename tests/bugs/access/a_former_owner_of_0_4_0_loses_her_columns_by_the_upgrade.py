"""S3: A former owner whom 0.4.0 wrongly left her rights on columns still reads them after the upgrade, and the changelog's checks do not mention it.

Promise: D50 and D82, and the changelog's "What to check after 0.4.0".
Cause: the fix (journal/bugs/a-former-owner-kept-rights-on-columns.md) clears the grant only at later changes of owner.
The left-over cannot be told from a later GRANT, so this also holds if that section of the changelog speaks of a former owner.
Seen 3 of 3 times. 0.4.0 has it. With CONTROL=1 this release changes the owner. LEDGERLINE_0_4_0 names the binary of 0.4.0.
"""
# Slow set: takes long.
import rig
from rig import *

this = rig.BINARY
with scratch() as folder:
    rig.BINARY = this if os.environ.get("CONTROL") else os.environ["LEDGERLINE_0_4_0"]
    with Cluster(folder / "cluster") as old:
        Session(old.url).must(
            "CREATE ROLE ann", "CREATE ROLE bob", "CREATE TABLE cards (number text)", "INSERT INTO cards VALUES ('4111')",
            "ALTER TABLE cards OWNER TO ann", "SET ROLE ann", "GRANT SELECT (number) ON cards TO ann", "RESET ROLE", "ALTER TABLE cards OWNER TO bob")
    rig.BINARY = this
    with Cluster(folder / "cluster") as new:
        assert new.healthy()
        new.do("upgrade", "--rights-reviewed").check_returncode()
        if "former owner" not in Path("CHANGELOG.md").read_text().split("### What to check after 0.4.0")[1].split("###")[0]:
            expect(Session(new.url)("SET ROLE ann; SELECT number FROM cards"), "42501", what="the former owner's read")

        # The changelog's steps find the right, and end it.
        operator = Session(new.url)
        [(table, column, rights)] = operator.rows("SELECT attrelid::regclass, attname, attacl FROM pg_attribute WHERE attacl IS NOT NULL")
        expect([table, column, "ann=r" in str(rights)], ["cards", "number", True], what="the listed right")
        operator.must("REVOKE ALL (number) ON cards FROM ann")
        expect(operator("SET ROLE ann; SELECT number FROM cards"), "42501", what="her read after the REVOKE")
