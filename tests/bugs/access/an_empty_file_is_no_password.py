"""S3: if the file `password` is empty, the cluster starts without a word, and anyone is the superuser, in SQL and at the console, with an empty password.

An operator with an own authority writes that file, and `echo "$UNSET" > password` leaves it so. psql sends no empty password, so it seems to be locked.
PostgreSQL's `initdb` refuses an empty file, and no role there can have an empty password. An empty `metrics-token` is rightly taken for none.

Promise: D80, D330 (with credentials, clients and the console need a password); SECURITY.md ("A client without a password").
Cause: `Credentials::password` (crates/operate/ledgerline/src/credentials.rs) does not check the text.
Seen 3 of 3 times. 0.4.0 has it too. It also holds if `up` refuses the file. CONTROL=1 leaves the file as it was made.
"""
import asyncio

import asyncpg

from rig import *
from _console import console_status


async def gets_in(url):
    try:
        await (await asyncpg.connect(url, password="", ssl="require")).close()
    except asyncpg.PostgresError:
        return False
    return True


with scratch() as folder, contextlib.ExitStack() as running:
    ledgerline("certificates", "--out", folder / "credentials").check_returncode()
    if not os.environ.get("CONTROL"):
        (folder / "credentials/password").write_text("\n")
    try:
        c = running.enter_context(Cluster(folder / "cluster", credentials=folder / "credentials", gateways=1))
    except RuntimeError as refusal:
        assert "password" in str(refusal), refusal
    else:
        expect_all(("no password opens SQL", asyncio.run(gets_in(c.url)), False), ("no password opens the console", console_status(c, "") == 200, False))
