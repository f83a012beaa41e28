"""S5: When zones are added to the cluster file, `scale` reports success and leaves two replicas of each journal in one zone, with no warning.

docs/deploy.md and docs/placement.md say that two replicas of anything are in different zones if the file names enough. The loss of that zone stops those journals, and can lose commits.

Cause: `reconcile` (crates/operate/ledgerline/src/scale/reconcile.rs) copies the zones, and moves members only where a machine's count is wrong. Placement has `spread_over_zones`
for ranges (crates/operate/placement/src/ranges/repair.rs), and nothing like it for journals, routers or the sequencer. Only `plan` warns.
Fix: exchange members until no group is more crowded than it need be, or at least make it a warning of `scale` and `status`.
"""
# Slow set: takes long.
from rig import *
from _machines import *

with fleet(*THREE, *["journal = 1"] * 3) as f:
    journals = lambda: {it["group"]: [p["machine"] for p in f.processes("journal") if p["group"] == it["group"]] for it in f.processes("journal")}
    one, other = journals().values()
    zones = dict(zip(one + other, "aabbcc"))
    text = f.file.read_text()
    for host, zone in zones.items():
        text = text.replace(f'host = "{host}",', f'host = "{host}", zone = "{zone}",')
    f.file.write_text(text)
    scale = f[0].do("scale", "--file", f.file, timeout=120)
    time.sleep(10)
    if scale.returncode == 0 and "zone" not in scale.stderr + f[0].do("status").stdout:
        expect([len({zones[host] for host in hosts}) for hosts in journals().values()], [3, 3], what="the zones of each journal")
