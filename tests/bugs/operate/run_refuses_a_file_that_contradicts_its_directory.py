"""S4: `run` accepts another machine's disk, a changed host name and changed ports without a word, and the cluster is then stuck.

With the disks mixed up, all replicas start afresh beside the real data, and `status` lists them as "rejoining", for which the runbook's cure is `force-rejoin`.
With new addresses, every `run` starts nothing and logs nothing, and no command can give a stopped cluster new addresses. With a changed `first_node`,
which `scale --file` reports as done, that machine's switch is where no other looks for it.

Cause: `machine::run` (crates/operate/ledgerline/src/machine.rs) compares only the cluster's id. The directory does not record whose it is, and the topology has neither the ports nor a way to rename.
Fix: record the host and the ports in the directory, and refuse a contradiction by name. `scale` should refuse changed ports. A command that changes addresses would be better still.
"""
# Slow set: takes long.
from rig import *
from _machines import *


def mix_up_the_disks(f):
    f[0].folder, f[1].folder, f[2].folder = f[1].folder, f[2].folder, f[0].folder


def move_to_new_addresses(f):
    for number, machine in enumerate(f.machines, 11):
        machine.host = f"{f.network}.{number}"
        machine.url = f"postgres://ledgerline@{machine.host}:{f.port}/ledgerline"
    f.write_file()


def change_one_machines_ports(f):
    other = f.file.with_name("other.toml")
    other.write_text(f.file.read_text().replace(f"first_node = {f.port + 5}", f"first_node = {f.port + 25}"))
    f[0].words = lambda: ["--file", other, "--host", f[0].host, "--dir", f[0].folder]


def outcome_of(mistake):
    with fleet(*THREE) as f:
        for machine in f.machines:
            machine.kill()
        mistake(f)
        for machine in f.machines:
            machine.start()
        time.sleep(3)
        if any(machine.run.poll() for machine in f.machines):
            return "refused"
        return "serves" if f.healthy(20) else "refused" if any(machine.run.poll() for machine in f.machines) else "stuck"


trials = {it.__name__: meanwhile(outcome_of, it) for it in (mix_up_the_disks, move_to_new_addresses, change_one_machines_ports)}
expect_all(*[(name, outcome.result(), "refused", "serves") for name, outcome in trials.items()])
