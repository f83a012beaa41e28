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

That left [two machines that answer for one address](two-machines-at-one-address-both-ran-on.md) on one network.

## Tests

In `tests/bugs/cluster`: `a_name_that_strays_to_a_neighbour_stops_no_machine.py` and `a_replaced_machine_that_still_holds_its_address_stops.py`.

## Attempts to break it

A second review tried to make a sound machine without a log stop. It cut it off from all its neighbours and from two, for eight seconds each, and killed its processes eight times. It ran on.
That is now `a_sound_machine_without_a_log_is_not_stopped_by_its_neighbours.py`. By reading, a neighbour that does not know the node gives no answer.

## Cost

One new message, `GetLifeOf`. A machine without a log causes seven short connections every two seconds, where it made two.
