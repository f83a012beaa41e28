"""S3: the cluster's first password, of which every machine has a copy, goes on working after it has been changed or removed.

- `ALTER ROLE ledgerline PASSWORD NULL`, which in PostgreSQL ends logins by password, brings the first one back: `Session::log_in`
  (crates/sql/session/src/session/login.rs) takes a founder without a verifier for one whose password was never changed.
- The console (crates/operate/console/src/server.rs) knows only the file, so it takes the old password for ever, and shows keys of rows.
Nor does `certificates --renew` or `--revoke` change it, or the runbook say to. So the directory of a machine whose key was revoked still lets a superuser in.

Fix: tell "never set" from "removed", check the console's logins against the catalog, and renew the password and the token with a revoked key.
"""
# Expected to fail until its bug is fixed.
import base64
import ssl
import urllib.request

from rig import *


def is_let_in(password):
    with contextlib.suppress(psycopg.OperationalError):
        return Session(c.url, password=password)("SELECT 1") == 1
    return False


def is_let_in_at_console(password):
    console = json.loads((c.folder / "running.json").read_text())["console"]
    login = {"Authorization": "Basic " + base64.b64encode(f"ledgerline:{password}".encode()).decode()}
    with contextlib.suppress(urllib.error.HTTPError):
        return bool(urllib.request.urlopen(urllib.request.Request(console + "/overview.json", headers=login), context=ssl._create_unverified_context()))
    return False


with scratch() as folder:
    assert ledgerline("certificates", "--out", folder / "credentials").returncode == 0
    first = (folder / "credentials/password").read_text().strip()
    with Cluster(folder / "cluster", credentials=folder / "credentials", gateways=1) as c:
        admin = Session(c.url, password=first)
        admin.must("ALTER ROLE ledgerline PASSWORD 'a new one, since the first has leaked'")
        assert not is_let_in(first)
        time.sleep(3)
        at_console = is_let_in_at_console(first)
        admin("ALTER ROLE ledgerline PASSWORD NULL")
        expect_all(("the old password logs in as the superuser, once the new one is removed", is_let_in(first), False),
                   ("the old password opens the console", at_console, False))
