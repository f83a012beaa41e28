# Frequent elections put off every repair

Found by the tester of membership, a model.

## How it showed

A zone was not spread again about 90 s after its return, amid over 20 elections. With the lead changing every five seconds, placement's model never replaces a dead replica.

## Cause

Placement dropped its counts of silent rounds whenever its replica lost the lead, so each leader began the 30 s anew.

## Fix

A deposed placement goes on asking every node, and plans nothing, for as long as some count is running. So whichever replica leads for a second time acts at once. It asks stores only for reports, since a store tells of each read once.

## Tests

`frequent_elections_put_off_neither_a_repair_nor_the_way_back`.

## Other tries

By reading: to keep the counts without asking would add two short outages up to a death. To put them in the topology would change that with every pause.

## Cost

While a node is silent, up to three placements ask each node once a second, and not one.
