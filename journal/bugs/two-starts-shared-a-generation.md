# Two starts from one image shared a generation

Found by the tester of membership, a model.

## How it showed

Started from images in which only the journals were later, the cluster committed an earlier start's entries all at once, out of order, and called itself healthy.

## Cause

A cold start begins a generation in order to void such entries. But a generation was named by its epoch alone, and two starts from one image use the same epochs.

## Fix

From cluster version 9 on, a generation is its epoch followed by 22 bits of the random number of its leader's timeline. It still sorts by epoch, and after all older ones. Two starts that meet in an epoch now share a generation once in four million times.

## Tests

`two_starts_from_one_image_share_no_generation`, and `tests/bugs/cluster/a_start_from_an_image_revives_no_entries_out_of_order.py`.

## Other tries

A random leap of the epoch needs no new form. But epochs measure retention and maintenance, so a leap that is long enough would end those.

## Cost

A generation takes 9 bytes in an entry, a cut or a request to a checker, where it took 3 to 5.
