"""S5: a machine without a log that is cut off sends the cluster's number and its own name to every network that it is on, and calls back whoever repeats them there.

Seen on 9efac7c5. Only the interface that bears the machine's address has to do with the cluster.
"""
# Slow set: takes long.
from rig import *
from _twins import *

PORT = 9399


def listen_on(interface):
    listener = socket.socket(socket.AF_INET6, socket.SOCK_DGRAM)
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, interface.encode())
    listener.bind(("::", PORT))
    return listener


def heard(listener, seconds):
    listener.settimeout(seconds)
    with contextlib.suppress(TimeoutError):
        return listener.recv(1000)


def is_called_back(interface, question):
    with socket.create_server(("::", 0), family=socket.AF_INET6) as phone, socket.socket(socket.AF_INET6, socket.SOCK_DGRAM) as asker:
        asker.bind(phone.getsockname())
        phone.settimeout(1)
        for _ in range(10):
            asker.sendto(question, ("ff02::1", PORT, 0, socket.if_nametoindex(interface)))
            with contextlib.suppress(TimeoutError), phone.accept()[0]:
                return True
        return False


with fleet(PLAIN + ", router = 1", PLAIN + ", router = 1", PLAIN, "checker = 1, storage = 1") as f:
    *others, last = f.hosts
    shell(f"ip link add name street type veth peer name door netns {last} && ip link set street up && ip -n {last} link set door up")
    inside, outside = listen_on("span"), listen_on("street")
    time.sleep(3)
    f.drop(others, [last])
    question = heard(inside, 30)
    assert question, "the machine did not ask"
    leaked = heard(outside, 5)
    f.heal()
    f.processes("gateway")
    expect_all(("what the other network heard", leaked, None),
               ("whether a question from the cluster's network is called back", is_called_back("span", question), True),
               ("whether one from the other network is", is_called_back("street", question), False))
