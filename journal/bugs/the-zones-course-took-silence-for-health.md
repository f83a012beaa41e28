# The recorder's course for zones took silence for a spread cluster

Found by the tester who kept the record, a model.

## How it showed

`check zones --model --seed 77105` took a second zone away too soon, and blamed the cluster for the outage.

## Cause

A `status` that was starved, and heard nobody, listed no single point of failure.

## Fix

That same answer must also have no problem.

## Cost

None.

## Test

`tests/the_zones_course_waits_until_the_zone_has_its_roles_back.py`.
