"""S1: This release joins machines that run at cluster version 8, whose nodes lack the rules that it counts on, or shuts their release out while they run.

Promises: D111 and D143. 0.4.1 knows version 9, so at version 8 its greeting still has a protocol in common with ours.
This guards a rule, and has never shown its bug. LEDGERLINE_0_4_0 and LEDGERLINE_0_4_1 name the binaries of those releases.
"""
# Slow set: takes long.
import _machines
import rig
from _images import start
from _machines import THREE, answer_at, fleet
from rig import *

NEW, ORDERS = rig.BINARY, "SELECT count(*) FROM orders"


def restart(machines, binary):
    for machine in machines:
        machine.kill()
    _machines.BINARY = binary
    start(machines)


def format_of(machine):
    return int.from_bytes((machine.folder / "topology").read_bytes()[:2], "little")


def await_refusal(machine, other):
    began = time.monotonic()
    while not any(f"to stop on {other.host}" in line and "0.4.1" in line for line in machine.log.read_text().splitlines()):
        if time.monotonic() > began + 30:
            raise Bug(f"{machine.host} does not say that it waits for {other.host}, and has format {format_of(machine)}")
        time.sleep(0.2)


for old in os.environ["LEDGERLINE_0_4_0"], os.environ["LEDGERLINE_0_4_1"]:
    rig.BINARY = _machines.BINARY = os.environ["LEDGERLINE_0_4_0"]
    with fleet(*THREE, "gateway = 1") as f:
        Session(f[0].url).must("CREATE TABLE orders AS SELECT 1 AS id")
        rig.BINARY = old
        restart(f.machines, old)
        assert f.healthy()

        restart([f[2]], NEW)
        await_refusal(f[2], f[0])
        said = [subprocess.run([NEW, verb, "--dir", f[0].folder], text=True, capture_output=True) for verb in ("status", "upgrade")]
        expect([(it.returncode, "finish the upgrade to 0.4.1" in it.stderr) for it in said], 2 * [(1, True)], what="the new commands beside it")
        restart([f[2]], old)
        expect((f.healthy(), f.status()["cluster_version"]), (True, 8), what="the cluster once the old binary is back")
        Session(f[3].url).must("INSERT INTO orders VALUES (2)")

        # The last machine has no replica of the sequencer.
        restart(f.machines[:3], NEW)
        for machine in f.machines[:3]:
            await_refusal(machine, f[3])
        expect(list(map(format_of, f.machines)), 4 * [8], what="the formats while one machine still runs")
        restart([f[3]], NEW)
        rig.BINARY = NEW
        expect((f.healthy(), f.status()["cluster_version"], answer_at(f[3].url, ORDERS)), (True, 9, 2), what="the cluster once all have stopped")
        f[0].do("upgrade").check_returncode()
        Session(f[0].url).must("INSERT INTO orders VALUES (3)")
        expect((answer_at(f[3].url, ORDERS), f[0].do("verify").returncode), (3, 0), what="the orders and the replicas after `upgrade`")
