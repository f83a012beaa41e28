"""S5: `certificates` remembers a `--name` that no certificate can hold, and then fails to issue any, even for a machine whose key it has just revoked.

The way out is to edit the file `names` by hand, and the error does not mention it. This came with the fix that keeps the names, after commit 95cb781.

Cause: `credentials::run` (crates/operate/ledgerline/src/credentials.rs) writes the names before anything has checked them.
Fix: check the names first, before anything is written or revoked.
"""
from rig import *

with scratch() as folder:
    def certificates(*words):
        return ledgerline("certificates", "--out", folder / "keys", "--file", folder / "cluster.toml", *words).returncode

    (folder / "cluster.toml").write_text(ledgerline("plan", "db1", "db2", "db3", "--cluster=c4ec").stdout)
    assert certificates("--name=sql.example") == 0
    certificates("--renew=db1", "--name=b\u00fccher.example")
    expect_all(("the exit status of a later renewal, without that name", certificates("--renew=db2"), 0),
               ("the machine has a certificate", (folder / "keys/machines/db2/node.pem").exists(), True))
