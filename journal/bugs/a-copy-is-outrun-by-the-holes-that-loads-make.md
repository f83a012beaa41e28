# A repair did not end while loads went on

The simulator found it (S4), with seed 671698468 of `loads`, once a change to the cache had sent that seed down another path.

## How it showed

A store that had met damage was still copying one range 30 s later. It had asked for 1,904 pages, which had 279 bytes in all.

## Cause

A store holds the keys of an attachment at once, even within a range that it is still copying. So each load cut what was missing into one more hole for each bucket.
The copier had one request at a time for a range, and a request is about one hole. Each took about 20 ms, for a loan that was declined and then a page, so loads made holes about as fast as they were filled.

## Fix

The copier asks for up to eight holes of a range at once.

## Cost and what is left

This raises the rate of loads that a repair keeps up with, and does not remove the limit. The seed passes, but on yet another path, whose faults still went on for 34 s.
The cure would be one page across the keys that are held, of which only the holes are installed.

## Tests

Only that seed, which is among those that once failed. No test forces the holes.
