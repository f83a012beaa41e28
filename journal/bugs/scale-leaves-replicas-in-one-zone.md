# `scale` left two replicas in one zone

## How it showed

When zones were added to the cluster file, `scale` reported success with two replicas of each journal in one zone.

## Cause

It moved members only where a machine had the wrong number.

## Fix

Once the numbers are right, it exchanges members between groups for as long as that parts a zone (`part_zones`).

## Tests

`tests/bugs/operate/scale_parts_replicas_that_share_a_zone.py`.

## Attempts to break it

A second review gave two to four zones at random to the machines of 3,000 random clusters. `scale` always ended, and parted every journal and shard wherever the numbers allowed it.
That is now the test `zones_that_are_named_later_are_parted_wherever_the_numbers_allow`.

## Cost

None.
