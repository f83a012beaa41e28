"""S2: One storage machine's image is later than the others', and starts only after the cluster has used its epochs again. On e0bd83f0 nothing noticed.

`status` and `verify` must name it, and the steps of "Commits have been forgotten" in docs/runbook.md must lead to a healthy cluster.
"""
# Slow set: takes long.
import shutil
import signal
import time

from _machines import THREE, answer_at, fleet
from rig import Session, expect

COUNT = "SELECT count(*) FROM orders"
with fleet(*[roles.replace(", storage = 1", "") for roles in THREE], *["storage = 1"] * 3) as f:
    *earlier, later = f.machines

    def stop_all():
        for machine in f.machines:
            machine.signal(signal.SIGKILL)
        for machine in f.machines:
            machine.kill()

    def start_from_images():
        for machine in earlier:
            machine.wipe()
            shutil.copytree(machine.folder.with_suffix(".image"), machine.folder)
            machine.start()

    def wait_until(condition):
        deadline = time.monotonic() + 90
        while not condition() and time.monotonic() < deadline:
            time.sleep(1)

    def durable_epoch():
        store = next(it for it in f.processes("storage") if it["machine"] == later.host)
        return store["metrics"]["storage_durable_epoch"]

    Session(f[0].url).must("CREATE TABLE orders (id integer PRIMARY KEY)", "INSERT INTO orders VALUES (0)")
    stop_all()
    for machine in earlier:
        shutil.copytree(machine.folder, machine.folder.with_suffix(".image"), ignore=shutil.ignore_patterns(".s.*"))
    for machine in f.machines:
        machine.start()
    time.sleep(1)
    assert f.healthy(60)
    Session(f[0].url).must("INSERT INTO orders SELECT generate_series(1, 50)")
    inserted = f.status()["epoch"]
    wait_until(lambda: durable_epoch() >= inserted)
    assert durable_epoch() >= inserted
    lost = f.status()["epoch"]

    stop_all()
    start_from_images()
    time.sleep(2)
    wait_until(lambda: (f.status()["epoch"] or 0) > lost + 2000)
    later.start()
    time.sleep(5)
    status, verdict = f.status(), f[0].do("verify")
    print(status["problems"])
    named = [it.host for it in f.machines if any("forgotten" in line and f"on {it.host}" in line for line in status["problems"])]
    expect(named, [later.host], what="the machines that are said to have seen forgotten commits")
    expect((verdict.returncode, "forgotten" in verdict.stderr), (1, True), what="`verify`")
    expect(isinstance(answer_at(f[0].url, COUNT), int), False, what="whether a read is answered")

    stop_all()
    later.wipe()
    start_from_images()
    later.start()
    time.sleep(1)
    expect(f.healthy(90), True, what="whether the cluster is healthy after the runbook's steps")
    Session(f[0].url).must("INSERT INTO orders VALUES (1)")
    expect((answer_at(f[0].url, COUNT), f[0].do("verify").returncode), (2, 0), what="the orders, and `verify`")
