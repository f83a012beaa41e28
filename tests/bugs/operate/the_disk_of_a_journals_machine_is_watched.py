"""S5: Nothing reports the free disk of a machine that runs journals or a sequencer and no storage, so `LedgerlineDiskFilling` and `LedgerlineDiskFullSoon` cannot fire for it.

docs/monitoring.md says that they fire when "a disk" fills, and docs/deploy.md recommends such machines. Their processes stop without a warning when it is full.

Cause: only storage has `storage_disk_free_bytes`, on which the rules of deploy/monitoring/alerts.yml and `low_disk` (crates/operate/console/src/warnings.rs) rest.
Fix: let every process that has a disk report it, and base the rules and the warning on that.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _machines import *
import urllib.request

with fleet(*[roles.replace(", storage = 1", "") for roles in THREE], *["storage = 1"] * 3) as f:
    page = urllib.request.urlopen(f"http://{f[0].host}:{f.port + 1}/metrics", timeout=20).read().decode().splitlines()
    watched = [any("disk_free" in line and f'"{machine.host}"' in line for line in page) for machine in f.machines]
    expect(watched, [True] * 6, what="the machines whose free disk is in /metrics")
