"""S5: A day before the nodes' certificate expires, `status` says nothing of it (L25).

It concerns the certificates of one's own authority. Those of `ledgerline certificates` never expire.
Promise: none names this warning. audit.md offers renewal without a restart, and nothing says when that is due.
Cause: `status` does not look at the dates.
Seen in 3 of 3 runs, and 0.4.0 has it too. With CONTROL=1 the certificate has ten years left, and no warning is due.
"""
from rig import *

IS_DUE = not os.environ.get("CONTROL")
X509 = "openssl", "x509", "-copy_extensions", "copyall"

with scratch() as folder:
    keys = folder / "credentials"
    ledgerline("certificates", "--out", keys).check_returncode()
    subprocess.run([*X509, "-x509toreq", "-in", "node.pem", "-key", "node.key", "-out", "request"], cwd=keys, check=True)
    subprocess.run([*X509, "-req", "-in", "request", "-CA", "authority.pem", "-CAkey", "authority.key", "-set_serial", "77",
                    "-days", "1" if IS_DUE else "3650", "-out", "short.pem"], cwd=keys, check=True)
    (keys / "short.pem").rename(keys / "node.pem")
    assert subprocess.run(["openssl", "x509", "-in", keys / "node.pem", "-checkend", "90000"]).returncode == IS_DUE
    with Cluster(folder / "cluster", credentials=keys, gateways=1, journals=1) as c:
        status = c.do("status")
        assert "gateway" in status.stdout, status
        expect("certificate" in status.stdout + status.stderr, IS_DUE, what="whether `status` mentions the certificate")
