# A machine misjudged where its name leads

## How it showed

1. For eight seconds a machine's address was held by another machine of the cluster. The first stopped, and marked its directory as replaced.
2. A replaced machine without a log woke up, and still held its address. It ran on, and took its successor's connections.

## Cause

The supervisor called its own name, and took whichever node answered at that port for a rival. All machines use the same ports.
And it called only from its own side, where an address on loopback or a line in `/etc/hosts` leads it to itself.

## Fix

The call names the node, so no other answers it.

A machine without a log also asks a node on each of the next three machines to make that call. If two find the same process, their word counts, and otherwise its own.
Two rivals ask the same three, so only one of them is found.

Two machines that both answer for one address on one network are still not told apart. A neighbour talks with one at a time, and finds that one.
The other hears nothing from it, just like a sound machine that is cut off, which must not stop.
This is a known issue: `tests/bugs/cluster/one_of_two_machines_without_a_log_at_one_address_stops.py`.

In that test the old machine received no IP packet in 80 s, so no message of ours can reach it. With the neighbours' tables of addresses left free, the address changed
sides about every 30 s. In three minutes of that, three gateways always showed all of 25,957 commits, none took over 0.13 s, and `verify` passed.
A neighbour could notice that a life comes back after another, and have that machine stop. We did not build it: the stopped machine's kernel would still take the address
half of the time, and then refuse what is now answered. Only switching it off mends that.
The old machine can still send, so it could ask by a datagram and be answered by a broadcast. We did not build that either. Many networks carry no broadcasts,
and a message that stops a machine would come from outside TLS.

## Tests

In `tests/bugs/cluster`: `a_name_that_strays_to_a_neighbour_stops_no_machine.py` and `a_replaced_machine_that_still_holds_its_address_stops.py`.

## Attempts to break it

A second reader tried to make a sound machine without a log stop. They cut it off from all its neighbours and from two, for eight seconds each, and killed its processes eight times. It ran on.
That is now `a_sound_machine_without_a_log_is_not_stopped_by_its_neighbours.py`. By reading, a neighbour that does not know the node gives no answer.

## Cost

One new message, `GetLifeOf`. A machine without a log causes seven short connections every two seconds, where it made two.
