# Two machines at one address both ran on

## How it showed

A machine without a log was replaced under its address, and then woke on the same network. Both ran on. With the neighbours' tables of addresses left free, the address changed sides about every 30 s.
No commit was lost or held up by that.

## Cause

Such a machine [asks its neighbours](a-name-was-judged-from-one-side.md) where its name leads. But they send all that is meant for the address to one of the two. The other receives no IPv4 packet,
just like a sound machine that is cut off, which must run on.

## Fix

The two share a link, or there would be no such contest, and on it each has a link-local IPv6 address of its own. So a machine that its neighbours do not confirm sends a datagram to everybody on that link,
which names its cluster, its host and its address. A machine of that name that they do confirm calls back, under the nodes' TLS. It then asks its neighbours once more, and only if two of them still find it does it say so.
Silence stops nobody, and neither does a datagram.

The one whose directory is older stops at that answer. The other stops only after a hundred such answers, five minutes, without being confirmed in between: a machine that wakes often takes the address
for a while, and it is not the successor that should go. The directories' ages come from the machines' clocks. They decide only who waits.

We did not have the neighbours answer by broadcast. They are often on other networks, and the answer would come from outside TLS.

Where IPv6 is switched off or filtered, both ran on as before, until [a later fix](two-machines-at-one-address-needed-ipv6.md).
They still run on if a machine's name leads it only to loopback, or to an address that none of its interfaces bears. And a machine's kernel answers for its address until it is switched off.

## Tests

In `tests/bugs/cluster`: `one_of_two_machines_without_a_log_at_one_address_stops.py` and `of_two_machines_at_one_address_the_replaced_one_stops.py`.
`a_sound_machine_without_a_log_is_not_stopped_by_its_neighbours.py` has the cuts and crashes that must stop nobody.
`a_machine_asks_for_its_rival_on_the_clusters_network_only.py` has a second network, and `a_machine_finds_its_rival_after_its_interface_was_made_anew.py` a new interface.

## Attempts to break it

We tried it with TLS, also with one neighbour frozen, and the old machine stopped. With free tables it stopped after 51 s, and the cluster was healthy.
With the tables held to the old machine, the new one stopped once its patience had run out.

A second review found that the question went out on every interface, and that a stranger on any of them was called back. Both sockets are now bound to the interface that bears the machine's address.
The address is now part of the question too, or a copy of the cluster with the same number, keys and names at other addresses could have stopped a machine that was cut off.

By reading, a stranger without the nodes' TLS can delay an answer, but make none. Nor can it lead a machine's call back to that machine, which never asks and answers at once.
Under `--insecure`, anybody on the link can stop a machine that is cut off.

A further reader found the listing of interfaces sound, and tried an address that is a second one with a label, and a link that had gone down and up. The old machine stopped.
But once its interface had been made anew, it went on asking on the one that was gone, and both ran on. Each check now looks whether that interface still bears the address.

The reader of that mend cut a sound machine off, and then put its address on two interfaces, on none, on the other one and back, and removed it twenty times in 18 s. No machine stopped.
Questions left only by an interface that bore the address, at most one for each check, and none while there was no such interface. `run` took 0.3 s of processor time in 70 s, and kept no old socket.
By reading, a new socket cannot stop anybody, since that still takes a rival's answer. Until the next check, a machine may go on listening on an interface that has just lost the address.

## Cost

A machine without a log listens on the switch's port for UDP over IPv6, on that interface alone, and heeds only link-local senders. While its neighbours do not confirm it, it sends a datagram
there every few seconds, which shows the cluster's number, and its name and address. Before Linux 5.7, binding to an interface needs `CAP_NET_RAW`, and without that nothing is asked. No message between nodes has changed.
