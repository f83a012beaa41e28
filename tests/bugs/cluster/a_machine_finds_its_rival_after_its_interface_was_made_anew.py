"""S5: a machine without a log whose interface was once made anew runs on beside its successor at one address.

Seen on cfea8a09. It went on asking on the interface that had borne its address when it started.
"""
# Slow set: takes long.
from rig import *
from _twins import *

with fleet(PLAIN + ", router = 1", PLAIN + ", router = 1", PLAIN, "checker = 1, storage = 1") as f:
    last = f.hosts[3]
    time.sleep(4)
    hardware = json.loads(subprocess.check_output(["ip", "-j", "-n", last, "link", "show", "wire"]))[0]["address"]
    shell(f"ip link del port3 && ip link add name port3 type veth peer name wire address {hardware} netns {last} && ip link set port3 master span up"
          f" && ip -n {last} address add {last}/24 dev wire && ip -n {last} link set wire up")
    time.sleep(8)
    f.processes("gateway")
    expect(statuses_of_twins(f), (1, None), (None, 1), what="the exit statuses of `run` on the old machine and on the new one")
