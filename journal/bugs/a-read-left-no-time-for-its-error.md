# A read left no time for its error to arrive

Found by the recorder, in [the release's last checks](../the-release-of-0.4.1.md).

## How it showed

61 reads ended after 2.00 to 2.22 s, where 2 s is promised. They were of every kind, and had waited for a snapshot, the catalog or storage. Nearly all ended in 40001.

## Cause

No wait was uncounted. The gateway gave up after 1.95 s, which left 50 ms for the request to be read, the timer to fire and the error to travel. Yet the rest of the system allows 100 ms for one stall of a busy host.

| course | reads that timed out | median | 99th percentile | what delayed them |
|---|--:|--:|--:|---|
| `--seconds 700` | 275 | 1.953 s | 2.013 s | Busy processors |
| `zones` | 919 | 1.954 s | 2.018 s | The same |
| `copies` | 89 | 1.959 s | 2.177 s | The same, at 95 to 99% |
| `links` | 23 | 2.069 s | 2.145 s | Their gateway's own link was narrowed, and queued the error for up to 200 ms |

## Fix

The gateway gives up after 1.7 s, which allows for a stall at each of those three steps. The worst read of the records was 0.27 s late, and would have fitted. No fixed margin can cover a longer stall.
A writer's last try at storage is now cut short, so that it waits 7.6 s in all, where it had waited 7.8.

## Cost

A read whose answer would have come after 1.7 to 1.95 s gets 40001. In six records, 33 reads were answered after 1.75 to 1.95 s, and 1,485 timed out. A request to a silent checker also gives up that much sooner.

## Tests

`outcomes/a_read_fails_within_two_seconds_by_its_clients_clock.py` delays the request and the error. `cluster/a_read_ends_within_two_seconds_on_a_busy_host.py` stalls the gateway. The tester of the record, a model, wrote that one on finding the same cause.

## What the fix broke

The tester of that day's fixes, a model, found two older tests failing.

- `a_read_whose_answer_is_always_broken_off_ends_in_time` got its error after 3.8 s, in four runs of four. A second lost connection ends a read only if the error can still come in time, and that was judged by the timeout. It now counts the 0.3 s too, and so is as it was.
  A second loss just after 2 s still gives a later error, which is [the compromise](a-second-lost-connection-failed-a-long-read.md) that was made before.
- `a_read_of_long_rows_outlasts_crowded_storage` failed in 8 of 10 runs, and in 4 of 9 without the fix. It gives storage 4 ms in each 304, and now has one such turn fewer. That is the cost above, and [the test was unsteady before](a-few-long-rows-made-a-read-long.md).
