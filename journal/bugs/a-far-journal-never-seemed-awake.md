# A far journal never seemed awake

## How it showed

`simulator -s lost-region 1` failed on 069d2e43: a gateway committed nothing for 1.76 s. It had had its grants for 0.6 s of that. The other 59 of the first 60 seeds passed.

## Cause

A busy leader answers a probe after the appends before it, which took 80 to 90 ms from another region. The gateway's limit of silence did not follow the distance.
So it turned to a follower just before each answer, ignored that answer, and was sent back.

## Fix

The limit allows for two round trips between regions, as an election's does.

## Test

That seed, which is among those of `commits_resume_within_a_second_while_each_zone_is_lost_in_turn`.
