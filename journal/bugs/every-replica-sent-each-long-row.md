# Every replica sent each long row

## How it showed

Over a link of 16 Mbit/s, a scan of rows of 1.6 MB failed with 40001, although one row needs 0.8 s. At 40 Mbit/s it moved 57 MB for 19 MB of rows, and failed in 2 of 12 runs.

## Cause

A gateway knew nothing of an answer until its last byte had come. So it took a replica that was sending for silent, and asked the other two as well.
Their copies shared the link, and the lookup's 2 s ran out while its bytes were arriving.

## Fix

The driver now tells a node of each piece of an answer of over 64 KiB (`Node::answer_is_arriving`), and a shorter answer of 4 KiB or more counts as one piece. Two rules follow, both in `read/inflow.rs` of the `transaction` crate.

- **Time in which a transaction's answers are arriving is not silence.** It counts against none of its lookups, since those queue behind each other. Other transactions get nothing from it.
  Of a gap between two pieces 250 ms are excused at most, and no more than a second for each 128 KiB. So a stall or a trickle still ends in 40001.
- **Meanwhile a second replica is asked only if it passes a trial,** which is a question with a short answer. It fails if 128 KiB arrive before that answer does: the link is then full, or the sender is fast enough.
  A sender that is dead, frozen or behind a bad link of its own loses the trial in one round trip. A failure stands for up to a second, as long as pieces keep their pace.

A replica that has sent nothing yet is gone around as before. So if storage needs over 10 ms to begin an answer, a second copy may still be sent. The time of such a copy is excused too, for 2 s after the lookup has been answered.

Bytes excuse a lookup only while they may still add up to an answer (`Pending::lose_bytes_of` in `read/lookups.rs`). The copy that has come furthest may be lost once, as when its replica dies.
If the next attempt is lost too, the lookup has its plain 2 s. The loss of a copy that was behind another counts for nothing.

## Tests

In `tests/bugs/outcomes`: `a_long_row_crosses_a_slow_link_once`, `long_rows_that_are_asked_for_together_outlast_a_slow_link`, `a_row_that_arrives_in_bursts_outlasts_a_slow_link` and `a_read_of_long_rows_outlasts_a_slow_link`.
`a_read_of_long_rows_goes_around_one_bad_link` shows what the fix must not cost, and `a_read_whose_answer_is_always_broken_off_ends_in_time` what it did cost at first. `inflow.rs` has tests of both rules. The simulator delivers messages whole, so it hardly exercises them.

## Attempts to break it

We read long rows by a scan of many buckets, by a list of keys and one by one. The last failed with a first version, which took no notice of the copies of an answered lookup.
A second version still sent 1.75 copies, since a trial was repeated until it was passed by luck, and it failed a scan of 40,000 ordinary rows.

At 24 Mbit/s, on a crowded machine:

| read | copies before | copies now |
|---|---|---|
| A scan of 12 rows of 1.6 MB | 2.9 | 1.0 |
| One row of 12.8 MB | 40001 | 1.0 |
| Six rows of 1.6 MB in different buckets | 40001 | 1.1 to 1.5 |
| A scan of 40,000 rows of 330 bytes | 40001 | 2.6 |

With all replicas frozen in the middle of an answer, the error came 1.98 s later.

A second review froze one, two and all three replicas while a long answer was arriving, cut each machine off, killed all three, and slowed one or all of them.
Other sessions' short reads of the same gateway were answered within 0.5 s, or failed within 2 s, as before.

That review found that one row of 12.8 MB at 24 Mbit/s still failed, after about 6 s, in ten runs of ten on a crowded machine. The first piece after each gap is 4 KiB, however much has come,
and only that piece was set against the gap. Now the pieces that follow explain the rest.
A third review paused all storage during such a read. One pause of 5 s ended it after 2.0 s, and pauses of a second each after about 3 s, so bursts hide no outage.
With storage running for 50 ms in each 200, one of two reads was answered.

If its connections are reset every second, a read of that row failed after 5 to 14 s, where it had taken 2 s: each new beginning of the answer was excused, and only the pauses counted.
Counting the time of an answer that was broken off ended it after 3 to 5 s. But it also failed a read over a full link of 8 Mbit/s, even if three lost connections were forgiven, so it was not kept.
The third review wrote the rule of the second loss. Twelve of twelve such reads then failed after 2.0 s, and a read still outlasted the death of each replica in turn, 2.3 s after it had begun.
With the whole cluster on 8 Mbit/s and packets being dropped, a row of 3.2 MB was read in 8 of 12 tries with it, and in 5 of 12 without. The others got 40001.
With the whole cluster on 3 Mbit/s, reads failed with 40001 before that mend, as they did before the fix.

A fourth review attacked that rule with the row of 12.8 MB at 24 Mbit/s, and found no hang and no late error. The rule only takes excused time away, so no lookup has less than on 4f9b8974.

| fault | reader | outcome |
|---|---|---|
| All connections reset once | plain | Answered |
| Twice | a writer, a patient read | Answered |
| Every second | a writer, a patient read | 40001 after 7.8 s |
| Every 0.15 s, and every 3 s | plain | 40001 after 2.0 s, and after 6.0 s, at the second reset |
| Only the sender's connections reset, twice | plain | Answered |
| The sender killed while the others pause for 0.6 s | plain | Answered |
| The sender frozen after 2.3 s, and the others reset every second | plain | 40001 after 5.4 s |
| All connections reset twice | plain | **40001 at the second reset** |

## Still open

The promises say that receiving rows is not waiting. A read may still get 40001 before it has waited for 2 s, and so two reproductions are marked. Both count the *lulls*:
the quarters of a second in which the gateway's machine receives less than 1 Mbit/s. They cannot tell which of those bytes reach the gateway.

- `a_read_of_a_long_row_outlasts_two_lost_connections` fails after 1.0 s of lulls, because the second loss takes back all excused time. A connection that brought no bytes counts as that loss too.
  Undoing the rule would bring back errors that come after up to 14 s. It has [since been eased](a-second-lost-connection-failed-a-long-read.md), and this test holds.
- `a_read_of_a_long_row_outlasts_a_full_link_that_drops_packets` has the whole cluster on 8 Mbit/s. The first read after the link has slowed down failed in most runs, after up to 1.3 s of lulls, and also in one run without the rule. Its cause was [found later](the-switches-kept-breaking-a-long-answer-off.md).
  Later reads, each begun on a quiet link, failed in 0 of 22 tries with 3.2 MB, and in 4 of 8 with 12.8 MB, after 0.5 to 1.6 s of lulls. On 4f9b8974, eight of eight reads of 3.2 MB failed.

A read that follows a failed one at once may also queue behind that one's abandoned copies, and time out. That is waiting, and within the promise. It probably explains part of the 4 failures in 12 above.

## Cost

While a transaction's long answers are arriving, and for 250 ms after, going around a replica takes one more round trip. On a link that is full, one that freezes halfway is gone around after up to 100 ms. A read whose bytes need over 2 s is now answered, where it failed, unless its answer is broken off twice. If that happens after its first 2 s, the error comes at once.
