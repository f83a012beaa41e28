"""S5: If `upgrade` is interrupted while it validates a renewed check, the sound check stays `NOT VALID`. A second run succeeds and says nothing of it.

Promises: D143 and D144, and docs/upgrade.md: a check is left so if old rows break it, and the command says so.
Cause: `renew` (crates/operate/extract/src/outdated.rs) keeps only in its memory that the check was validated.
The earlier binaries left checks alone. With CONTROL=1 nothing is interrupted. LEDGERLINE_0_4_0 names the binary of 0.4.0.
"""
# Slow set: takes long, depends on a race.
import os
import subprocess

import rig
from rig import Cluster, Session, expect, scratch

IS_VALID = "SELECT convalidated FROM pg_constraint WHERE conname = 'mail_form'"
this = rig.BINARY
with scratch() as folder:
    rig.BINARY = os.environ["LEDGERLINE_0_4_0"]
    with Cluster(folder / "cluster") as old:
        Session(old.url).must("CREATE TABLE users (mail text CONSTRAINT mail_form CHECK (mail ~* '^[a-z0-9]+@'))",
                              "INSERT INTO users SELECT n || '@shop' FROM generate_series(1, 200000) n")
    rig.BINARY = this
    with Cluster(folder / "cluster") as new:
        assert new.healthy()
        session = Session(new.url)
        with subprocess.Popen([this, "upgrade", "--dir", new.folder]) as first:
            while first.poll() is None and (os.environ.get("CONTROL") or session(IS_VALID)):
                pass
            first.terminate()
        second = new.do("upgrade")
        second.check_returncode()
        expect(session(IS_VALID) or "mail_form" in second.stdout, True, what="whether the check is validated, or named")
