# Lent tables

**The problem.** To rebuild a lost store, a peer decompressed every row, sent it, and the new replica compressed it again. That took about 15 s of processor time for each GB, beside the sale.
**The decision.** A peer *lends* the files of RocksDB's last level as they are. The new replica takes them for old rows, and brings them up to date from a peer's change log, as if it had been away.
**The number.** A GB of freshly loaded orders is rebuilt in 2.3 s of processor time, and 269 MB cross the network where 1,016 MB did. **It has not run on many machines.**

That is one run of a lost store on three hosts of one shared machine, followed by `verify`. By pages, the same data took 14.7 s. Beside a small sale and some updates of the orders, everything was lent too, and `verify` passed.

## How

- The files of the higher levels span far more keys than the borrower wants. So the lender looks up each key that they have among the lent ones, and adds one small table of those.
- The tables are of no one epoch. The borrower waits until it has applied as much as the lender had, and answers no read of them until it has fetched what changed since the lender's last flush.
- The borrower checks every block on a background thread, so damage does not spread.

## What still goes by pages

A file that sticks out of the range, long rows, files that deletions of ranges have mostly emptied, and keys of which over half are in higher levels. So do keys where the borrower still has anything, even a deletion.

## A mistake

At first no real store took a single loan, though every test passed. By default RocksDB refuses such files while any snapshot is open, and a store always has one. The copy fell back to pages, and only its counters showed that.
So watch `storage_copied_bytes_total` beside `storage_borrowed_bytes_total`.

The same happened a second time, in the first whole trial. A store lent nothing while it kept any file for an attachment, since such a file enters the engine ahead of its epoch. But a file that two builders have sent is kept for ten minutes.
Now only the keys of the epoch that is being attached are withheld. The simulator's engine lends from a snapshot, so it cannot reach that rule, and it has no mutant.

## Many borrowers, few lenders

At 3 TB a lost machine's ranges go to dozens of stores, and all borrow from the four stores that mirrored it. Each borrower had its own limit, so together they could fill those two machines' links. A store now lends at `--copy-rate` at most. At the default, four lenders give 17 GB in 45 s.

A borrower may first ask the replica that it replaces. One late answer used to send the whole range by pages, which on a silent machine would be a third of them. It now takes two.

## A dropped index kept everything from being lent

The deletion of a range in a higher level made the lender decline, and a dropped table or index leaves one in every bucket. Healing then cost 14 s/GB. Those deletions now go into the overlay, if the lender's snapshot agrees with them, and it costs 2.2 (one run each, on 3 GB and on 1 GB).

## A wrong answer that it uncovered

The simulator saw a store show a row at an epoch before its attachment. The store had lacked the attached file, whose keys were empty, so it neither deleted nor flushed anything. It then borrowed those rows, and the engine's snapshot that served the earlier epochs had them too.
A copy by gathered pages could have done the same, but only from 4 MB on, which the simulator does not reach there. Such a store now flushes first, as one that has the file does. The rows were of hidden storage, so no SQL could have seen them.

## Loans of one row

A simulated store was still copying after 39 s. It had taken 740 loans of 41 bytes each, since the simulator draws tiny sizes for files, and each loan takes several round trips and an epoch. A loan is now at least as large as a page. Real sizes were never near that.

## The lenders' limit

Over 3 TB, healing took 110 s, and 90 are promised. By the stores' processor time, most of the copying took the 45 s that four lenders need at 96 MiB a second, and a tail of 35 s followed. The samples that would explain the tail are gone.
The default is now 192 MiB, and a lender halves it while it has clients and is short of time. So the old pace is the floor, and a machine with time to spare sends as fast as its disk reads. That has not run on real machines.
