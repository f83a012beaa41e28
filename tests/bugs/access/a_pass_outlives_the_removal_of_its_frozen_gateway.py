"""S3: A gateway that `scale` has removed while it was frozen may yet wake, and use its pass after a REVOKE has returned.

Promises: D82, D185.
"""
# Slow set: takes long.
import re

from rig import *
from _machines import *
from _passes import *

with fleet(*THREE, "gateway = 1") as f:
    admin, holder = Session(f[0].url), f[3]
    admin.must(*SCHEMA)
    eve = with_pass(f, holder.url)
    holder.signal(signal.SIGSTOP)
    holder.roles = None
    f.write_file()
    f[0].do("scale", "--file", f.file, timeout=90).check_returncode()
    assert len(f.processes("gateway")) == 1
    expect(admin(REVOKE), "40003", what="the REVOKE, once the holder has left the cluster")
    [release] = re.findall(r"has left the cluster.*(SELECT ledgerline_release_passes\('\w+'\))", f[0].do("status").stdout)
    holder.kill()
    expect_all(("passes released", admin(release), 1), ("the REVOKE after that", admin(REVOKE), -1))
