# Tiny sessions added up

## How it showed

2,000 sessions that each held 200 KB took a gateway of 256 MB to 523 MB. Connections that did nothing had no bound but their number.

## Cause

No session of under 256 KB was ever refused, and no login.

## Fix

Over seven eighths of the limit, what a transaction of a [crowding role](a-crowd-failed-other-roles-statements.md) may take falls to nothing as memory fills. So larger growth stops first.
The role that holds the most stops soonest, which leaves room for the others. Its logins are refused halfway there.
That was too late for a crowd of idle connections, whose first queries used up the rest. So a role whose connections alone take half of the limit gets no more once memory is scarce.

To lower the limit on connections instead would have taken 8 GB for 30,000.

## Tests

`a_crowd_of_tiny_sessions_stays_within_the_gateways_memory.py` and `idle_connections_stay_within_the_gateways_memory.py`, in `tests/bugs/limits`.

## Attempts to break it

A second review found that the new rule [refused two kinds of session that it should not](a-crowd-failed-idle-roles-and-superusers.md), and that [a full cache](the-cache-of-statements-filled-a-small-gateway.md) made it refuse an honest role.

Of 15,000 writes beside a filling crowd, each that got 53200 left no row, and each other left its own. Open transactions could commit, and every way of letting go worked.
15,000 connections of one role in 512 MB, and 16,925 in 1 GB, could all write and read. The machine allowed no more files, so 30,000 were not tried.

The margin is thin in a small gateway. Before the cache was bounded, and beside 4,000 idle connections, a crowd that went on sending 8 KB statements after its refusals took a gateway of 256 MB to 258 MB.
Without this fix, the same took it to 516 MB.
On 95d1de0c, with the cache bounded, three such crowds of 2,000 took it to 254, 254 and 255 MB. Another role's inserts and the idle connections' queries all succeeded.

## Cost

A role that has filled a gateway gets 53200 even for small statements, until it lets go. 30,000 connections need a limit of 1 GB: at 256 MB, about 7,000 get in.
