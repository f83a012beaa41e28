# A gateway that reached no storage was ready

## How it showed

A gateway whose machine was cut off from all storage answered `/ready` with 200 for as long as that lasted, while its every read failed.

## Cause

It was ready if its stream flowed, which takes only a router.

## Fix

Twice a second a gateway pings one replica of each range, and one of the open journals, by the way that its statements take. Where that one is silent, it pings them all.
After two silent seconds it has missed that group. It is then not ready if it reaches no range at all, if another gateway misses less, or if no other gateway answers.
So a range that is down for everybody does not empty the balancer. `status` shows the same verdict.

Checkers are not pinged. A gateway that reaches a journal's replica has a detour to each of them.

## Tests

Those in `crates/sql/gateway/src/balancing/reach.rs`, and `tests/bugs/operate/a_gateway_that_reaches_no_storage_is_not_ready.py`.

## Attempts to break it

A second review watched two gateways through a rolling restart, and froze in turn a machine's storage, the switches of all storage, the gateways' switches, all journals and all storage.
Only the last took both out, after 2.5 s, and they were back as soon as it woke. With one gateway dead, the other stayed in when a machine's storage froze.
It left when all journals froze too, although it could still read: it cannot tell that from being cut off itself.

## Cost

Two pings a second from each gateway to each set of replicas, on its first thread. No message has changed.
