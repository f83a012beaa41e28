"""S5: The runbook's commands for renewing a key and for adding a machine issue certificates without the cluster's name, so clients that verify it are turned away there.

docs/kubernetes.md has the first ones made with `--name`, by which clients call the cluster. After a renewal or a growth, those gateways are ready, and fail every such client.

Cause: `credentials::run` (crates/operate/ledgerline/src/credentials.rs) uses only the names of the present command, and the directory does not remember the earlier ones.
Fix: keep the names in the directory, or take them from the certificates that are there.
"""
# Expected to fail until its bug is fixed.
from rig import *
import ssl

with scratch() as folder:
    def plan(*hosts):
        (folder / "cluster.toml").write_text(ledgerline("plan", *hosts, "--cluster=c4ec").stdout)

    def names(host):
        return "sql.example" in [name for _, name in ssl._ssl._test_decode_cert(str(folder / f"keys/machines/{host}/node.pem"))["subjectAltName"]]

    def certificates(*words):
        return ledgerline("certificates", "--out", folder / "keys", *words).returncode == 0

    plan("db1", "db2", "db3")
    assert certificates("--file", folder / "cluster.toml", "--name=sql.example") and names("db1")
    plan("db1", "db2", "db3", "db4")
    expect_all(("a renewed key has the name", names("db1") if certificates("--renew=db1") else "refused", True, "refused"),
               ("a new machine's key has the name", names("db4") if certificates("--file", folder / "cluster.toml") else "refused", True, "refused"))
