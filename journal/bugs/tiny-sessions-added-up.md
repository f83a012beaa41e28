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

None yet.

## Cost

A role that has filled a gateway gets 53200 even for small statements, until it lets go. 30,000 connections need a limit of 1 GB: at 256 MB, about 7,000 get in.
