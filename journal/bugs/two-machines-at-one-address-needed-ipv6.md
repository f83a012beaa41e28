# Without IPv6, two machines at one address both ran on

Found by a model, as what [the first fix](two-machines-at-one-address-both-ran-on.md) had left.

## How it showed

With IPv6 switched off, a replaced machine without a log woke at its successor's address, and ran on beside it. No commit was lost.

## Cause

The two found each other only by link-local IPv6. Over IPv4 each drops what the other sends, since it comes from its own address.

## Fix

They also talk in IPv4 broadcasts, which a third machine of the cluster repeats from its own address. Each question names one repeater at random, so a large fleet makes no storm, and nothing is repeated twice.
The datagrams carry the same TLS stream as the call back over IPv6, so the repeater is not trusted, and the rules for who stops are the same. A lost datagram fails only that check.

A packet socket would need no third machine, but `run` would need `CAP_NET_RAW`.

At first the two questions left in either order. `a_machine_asks_for_its_rival_on_the_clusters_network_only.py` then failed three times of three, since it took the broadcast for the question of IPv6. That one now goes first.

## What is left

Without IPv6, both run on if no other machine of the cluster shares their link, or if the link carries no broadcasts. If few do share it, it takes more checks to name one.

## Cost

Every machine listens for broadcasts on the switch's port, on the interface that bears its address. A machine without a log that its neighbours do not confirm sends one every few seconds.
A stranger on the link can have a datagram repeated there once, at its own size.

## Test

`tests/bugs/cluster/one_of_two_machines_at_one_address_stops_without_ipv6.py`.
