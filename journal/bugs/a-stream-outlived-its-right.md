# A replication stream outlived its role's right

## How it showed

Changes were still sent after `NOREPLICATION`, and after the role had been dropped.

## Cause

The right was asked for only when the stream began.

## Fix

The stream asks again whenever it passes a change of the catalog, by the roles of the present. So nothing is sent that was committed after
the right was lost.

## Tests

`tests/bugs/access/a_stream_ends_with_its_roles_right.py`.

## Attempts to break it

A second engineer, who did not write the fix, tried `NOSUPERUSER`, a change made from another database and gateway, a role that was dropped
and made again, and a row in the transaction that took the right. Each stream ended in time.

## Cost

PostgreSQL lets such a stream go on.
