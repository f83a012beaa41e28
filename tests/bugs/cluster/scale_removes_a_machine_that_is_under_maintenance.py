"""S5: `scale` cannot take out a machine that has not come back from its maintenance. It waits for as long as the maintenance was to last, long after all data has moved.

It breaks D11 and D106. docs/placement.md says that `scale` "replaces at once whatever is not in its file". The command says only "draining".

Cause: `Survey::may_hold_history` (crates/operate/placement/src/survey.rs) keeps a silent store until it is dead, and `close_round` never counts one
under maintenance as dead. `reconcile` (crates/operate/ledgerline/src/scale/reconcile.rs) leaves the maintenance of a removed machine in force.

Seen in 3 of 3 runs. With CONTROL=1 there is no maintenance, and `scale` ends after 30 s.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long.
from rig import *
from _machines import *

with fleet(*THREE, "storage = 1", "") as f:
    Session(f[0].url).must("CREATE TABLE orders (id int)")
    if not os.environ.get("CONTROL"):
        f[0].do("maintenance", f[3].host, "--minutes=90").check_returncode()
    f[3].kill()
    f[3].roles, f[4].roles = "", "storage = 1"
    f.write_file()
    f[4].start()
    try:
        f[0].do("scale", "--file", f.file, timeout=120).check_returncode()
    except subprocess.TimeoutExpired as late:
        raise Bug(f"`scale` says {late.stderr.decode().splitlines()[-1]!r}, and the problems in `status` are {f.status()['problems']}") from None
