# Nothing warned of an expiring certificate (L25)

Found by the tester of leads, a model.

## How it showed

A day before the nodes' certificate expired, `status` said nothing of it.

## Cause

Nothing looked at the dates.

## Fix

Each process reports the time that its chain has left, so one `status` covers all machines. It warns from 14 days. An authority's own date is left out, since TLS does not check it.

## Test

`tests/bugs/operate/status_warns_before_a_certificate_expires.py`

## Cost

One more metric.
