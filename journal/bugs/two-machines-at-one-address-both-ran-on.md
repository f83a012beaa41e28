# Two machines at one address both ran on

## How it showed

A machine without a log was replaced under its address, and then woke on the same network. Both ran on. With the neighbours' tables of addresses left free, the address changed sides about every 30 s.
No commit was lost or held up by that.

## Cause

Such a machine [asks its neighbours](a-name-was-judged-from-one-side.md) where its name leads. But they send all that is meant for the address to one of the two. The other receives no IPv4 packet,
just like a sound machine that is cut off, which must run on.

## Fix

The two share a link, or there would be no such contest, and on it each has a link-local IPv6 address of its own. So a machine that its neighbours do not confirm sends a datagram to everybody on its links,
which names its cluster and its host. A machine of that name that they do confirm calls back, under the nodes' TLS. It then asks its neighbours once more, and only if two of them still find it does it say so.
Silence stops nobody, and neither does a datagram.

The one whose directory is older stops at that answer. The other stops only after a hundred such answers, five minutes, without being confirmed in between: a machine that wakes often takes the address
for a while, and it is not the successor that should go. The directories' ages come from the machines' clocks. They decide only who waits.

We did not have the neighbours answer by broadcast. They are often on other networks, and the answer would come from outside TLS.

**What is left:** where IPv6 is switched off or filtered, both run on as before. And a machine's kernel answers for its address until it is switched off.

## Tests

In `tests/bugs/cluster`: `one_of_two_machines_without_a_log_at_one_address_stops.py` and `of_two_machines_at_one_address_the_replaced_one_stops.py`.
`a_sound_machine_without_a_log_is_not_stopped_by_its_neighbours.py` has the cuts and crashes that must stop nobody.

## Attempts to break it

Its author tried it with TLS, also with one neighbour frozen, and the old machine stopped. With free tables it stopped after 51 s, and the cluster was healthy.
With the tables held to the old machine, the new one stopped once its patience had run out.

## Cost

A supervisor listens on the switch's port for UDP over IPv6, and heeds only link-local senders. While its neighbours do not confirm it, a machine without a log sends a datagram
on each link every few seconds, which shows the cluster's number and the host's name. No message between nodes has changed.
