"""S2: All machines are put back to disk images, of which one storage machine's is a little later. The cluster calls itself healthy, and its replicas differ for good.

Refusing to be healthy is a right answer. Cause and fix: as in a_replica_with_another_history_answers_no_read (`Storage::subscribe` in crates/commit/storage/src/node.rs).
"""
# Slow set: takes long.
from rig import *
from _machines import *

with fleet(*[roles.replace(", storage = 1", "") for roles in THREE], *["storage = 1"] * 3) as f:
    def restart(between):
        for machine in f.machines:
            machine.signal(signal.SIGKILL)
        for machine in f.machines:
            machine.kill()
        for machine in f.machines[:5]:
            between(machine.folder, machine.folder.with_suffix(".image"))
        for machine in f.machines:
            machine.start()
        time.sleep(1)
        return f.healthy(60)

    Session(f[0].url).must("CREATE TABLE orders (id integer PRIMARY KEY)")
    assert restart(lambda folder, image: shutil.copytree(folder, image, ignore=shutil.ignore_patterns(".s.*")))
    Session(f[0].url).must("INSERT INTO orders SELECT generate_series(1, 50)")
    time.sleep(25)
    if restart(lambda folder, image: shutil.rmtree(folder) or image.rename(folder)):
        time.sleep(30)
        if f.healthy(30):
            expect(f[0].do("verify").returncode, 0, what="`verify` of the healthy cluster")
