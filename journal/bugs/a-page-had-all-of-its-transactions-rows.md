# A page of one row had all of its transaction's own

Found by the tester of limits, a model.

## How it showed

60,000 bookings of one venue froze a gateway's thread, and took 1,500 MB.

## Cause

Own writes were laid over a page whatever its limit, and an exclusion asks for 512 pages at once.

## Fix

`Visible::shorten` ends a page where own rows have filled it. The same statement now takes 138 MB, and heeds its timeout.

## Test

`limits/many_bookings_of_one_venue_stay_within_the_gateways_limits.py`.
