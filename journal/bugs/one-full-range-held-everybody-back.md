# One full range held everybody back

The developer who ran [the second sale over 3 TB](../the-second-sale-over-three-terabytes.md), a model, found it in that sale's samples (S5). [The rules against overload](../five-rules-for-overload.md) had brought it in, after 0.5.0.

## How it showed

At the target's rate, 672,000 transactions a second waited for admission while the gateways were half idle, and only one or two of 402 stores were congested.
In the simulator, 20 readers of a full range took the other 980 from 87,052 reads to 45,752.

## Cause

Any lookup that went to a full range halved the thread's limiters, which regain 3% in a period. Among hundreds of ranges, some are full at any moment.
A limiter's share is of the permits that came back in 100 ms. So where a read takes 1 ms even a tenth is no limit, and the first two scenes that we wrote showed nothing. The third has links of 15 ms.

## Fix

Full ranges count only once they owe an eighth of the thread's answers. A short stall of one range among many stays far below that. One that stays full gets there as its queue grows, and so do all ranges together at once.
The eighth is a guess, and the fix has run only in the simulator and on one machine. It is not shown to be the whole cause of that sale's waits.

## What is left

A range that stays full still holds up the readers of all others. With a tenth of 25,000 reads a second going to a range that can serve 1,500, 48% of all reads failed, before the fix and after it.
We had expected that none of that range's readers would time out, and 1,880 did, with either rule. A window for each range, as there is for each checker, would be the cure. `tests/bugs/checkouts/a_range_that_stays_full_fails_no_reader_of_another.py` is marked.

## Tests

`a_range_that_is_full_for_its_few_readers_holds_no_others_back` fails without the fix, and `a_range_that_stays_full_slows_admission` guards the other side. Both are in `crates/verify/simulator/tests/congestion.rs`.

## Cost

A sum over the stores, in each turn in which a lookup went to a full range.
