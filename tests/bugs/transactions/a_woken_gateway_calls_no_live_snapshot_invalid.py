"""S5: A gateway that was paused while another was added says that a live snapshot of the new one is invalid, with 22023 (L2).

A client does not retry that code. The same name is taken a moment later.
Promise: D126 (an exported snapshot can be imported at any gateway while its exporter is open). A fault may cost time, or give 40001.
Cause: `exported_snapshot` (crates/sql/context/src/context/exports.rs) asks the gateways of the topology that it has, which may be old. None of those is silent, so it concludes that nobody has the snapshot.
Seen in 3 of 3 runs, and 0.4.0 has it too. It holds with CONTROL=1, which pauses nothing.
"""
# Slow set: takes long, depends on a race.
from _machines import *

with fleet(*THREE, "gateway = 1") as f:
    for number in range(5, 9):
        importer = Session(f[3].url)
        importer.must("BEGIN ISOLATION LEVEL REPEATABLE READ")
        gateway = next(it["pid"] for it in f.processes("gateway") if it["machine"] == f[3].host)
        new = Machine(f, number, "gateway = 1")
        f.machines.append(new)
        f.write_file()
        new.start()
        if not os.environ.get("CONTROL"):
            send(signal.SIGSTOP, gateway)
        scale = meanwhile(f[0].do, "scale", "--file", f.file)
        deadline = time.monotonic() + 60
        while answer_at(new.url, "SELECT 1") != 1:
            assert time.monotonic() < deadline, "the new gateway did not start"
            time.sleep(0.05)
        exporter = Session(new.url)
        exporter.must("BEGIN ISOLATION LEVEL REPEATABLE READ")
        name = exporter("SELECT pg_export_snapshot()")
        assert "-" in name, name

        answer = importer.waiting(f"SET TRANSACTION SNAPSHOT '{name}'")
        send(signal.SIGCONT, gateway)
        answer = answer.result(30)
        assert exporter("SELECT 1") == 1
        scale.result().check_returncode()
        expect(answer, -1, "40001", what="importing a snapshot whose exporter is open")
