"""S4: The three steps for changing the authority stop the cluster, if `ledgerline certificates` has made both the old one and the new one.

Both have the same subject, so the old `revoked.pem` is taken for the new authority's, and its signature then fails for every new
certificate. Running processes keep the old files. One that starts again has only the new ones, and nobody lets it in. With the new
list instead, or with both, it is the machines that have not been changed yet that are refused, or again those that have.

Promise: D331, and docs/audit.md (Renewing).
Cause: `Credentials::authority` in crates/operate/ledgerline/src/credentials.rs gives every authority one name, and a list is
matched to a certificate by that name.
Seen 3 of 3. Control: with CONTROL=1 the empty `revoked.pem` is deleted first, which no document asks for.
"""
# Expected to fail until its bug is fixed.
from rig import *

with scratch() as folder:
    live, new = folder / "credentials", folder / "new"

    def install(name, text):
        (live / name).write_text(text)
        time.sleep(1.2)

    for place in live, new:
        ledgerline("certificates", "--out", place).check_returncode()
    with cluster(credentials=live, gateways=1) as c:
        routers, session = c.pids("router"), Session(c.url, password=(live / "password").read_text().strip())
        session.must("CREATE TABLE t (id int PRIMARY KEY)")
        if os.environ.get("CONTROL"):
            (live / "revoked.pem").unlink()
        install("authority.pem", (live / "authority.pem").read_text() + (new / "authority.pem").read_text())
        for name in "node.key", "node.pem", "authority.pem":
            install(name, (new / name).read_text())
        send(signal.SIGKILL, *routers)
        expect_all(("whether the cluster is healthy after its routers' restart", c.healthy(20), True),
                   ("a query", session("SELECT count(*) FROM t"), 0))
