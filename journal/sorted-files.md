# Sorted files

A restore sent every row through the journals, and each replica then sorted and compressed it several times. On the release build that cost 150 processor-seconds for a GB at 1 GB, and 204 at 3 GB, so 3 TB could not be loaded within any trial's budget.
A prototype that built each file once had cost 10.

So a restore builds files, which all replicas attach at one epoch. That costs 19 s for a GB at 3 GB. A restore can also generate the benchmark's history, and [clients' loads](loads-through-files.md) use the same attachments.

## What is built

| part | where | what it does |
|---|---|---|
| The attachment | `protocol/attachment.rs` | A transaction deletes one key, which names a span and a file. From that epoch on the span has the file's rows and no others. Without a file it is empty |
| Packed files | `storage/engine/rocks/file.rs`, `engine/memory.rs` | `SortedFile` gains `pack`, `append_packed` and `finish_packed`, in both engines. Long rows are included |
| Receiving | `storage/arrivals.rs` | Pieces of 512 KB come as probes, and are written, checked and synced on another thread. At most 1,024 files wait, for ten minutes at most |
| Attaching | `storage/store/attach.rs`, `Storage::attach` | Flushes, ingests, applies the epoch, and flushes again. A replica without the file stops holding the span, and the copier repairs it |
| Its neighbours | `ahead.rs`, `gaps.rs`, `version.rs`, `copier.rs`, `cache/feeder.rs`, `throttled.rs` | Looking ahead, catching up, saved snapshots, copies under way, the gateway's cache and throttling all know of attachments |
| The builder's side | `transaction/files.rs` | `FileSender` needs a majority of each range. `is_attached_safely` waits until at most one replica or joiner lacks the rows on disk |
| Restore | `backup/restore/files.rs` | Builds files of up to 64 MB of rows from any `Source`, within one bucket and one range. A standby's first copy goes the same way |
| A generated history | `backup/restore/generate.rs`, `extract/generated.rs`, `ledgerline/generate.rs` | A second source |
| The simulator's oracle | `simulator/oracle.rs` | Overhears the pieces, and so checks every read of attached rows |

A restore still uses the journals for a bucket under 256 KB, for a cluster below version 10, for a cluster that has a slot, and for the backups of 0.1 and 0.2.

The history at first filled a backup of the stock. [`ledgerline generate`](a-trial-over-terabytes.md) now makes the stock too.

Order `n` lies in bucket `n % 256`, because the low 16 bits of its id are chosen to lead there. An account's orders have consecutive numbers. So a bucket's rows and index entries come out in order, without a sort or another bucket's rows.
The orders have the shape of `bench load --history`, and not the same values.

## Where it leaves the proposal, and why

**There are no masks.** The proposal had each replica ingest a file early, and hide its span from all readers until the epoch. That needs a new record, and a test in every path that reads the engine.
But the index already reads an epoch before its last flush from the engine's older snapshot. So a flush just before the ingestion hides the file from all earlier epochs. The same flush records the span as *unsettled*, so a start deletes what a crash has left there.
No path of reading has changed. The price is that the stream waits for a flush, while the store looks ahead and answers for other keys. If that hurts a sale, masks can replace it inside the store, with the same messages and the same attachment.

**The builder confirms afterwards,** since a move or a lost disk may race the attachment. It keeps the source until the rows are safe, and otherwise attaches again.

**An attachment replaces.** It does not require an empty span, so it can be repeated, and a lost span is mended by the same means.

**The cursors stay.** They already fence late and rival runs, and let `--part` resume, so a restore needs neither tasks nor a lease. The attaching commit leaves a claim in the cursor. A second commit moves the cursor once the rows are safe, if the claim still stands.

**A file may have several tables,** and the attachment has no checksum of rows. A file's bytes have one on their way.

## What went wrong

| try | restore or generation, s/GB | of which compaction |
|---|--:|--:|
| Files, and nothing else (restore, 0.3 GB) | 202 | 79 |
| Last-level files end at the cursors, and the dictionary is not trained (generation, 1 GB) | 121 | 72 |
| An ingestion also waits up to 3 s for compaction to end (generation, 1 GB) | 42 | 4 |

- **A file does not reach the last level by itself.** RocksDB puts none below a running compaction that spans its keys. Every flush has cursors from many buckets and the records after all rows, so every compaction from level 0 spans everything.
  A file that lands higher makes the next compaction longer, and soon all do. That explanation is from reading and from the cure: the levels were not looked at.
- **The first guess was that wide files in the last level left no gap.** Cutting them at the cursors did not help alone. They now end with their buckets, where new tables begin.
- **The builder took 60 s/GB with files of 1.2 MB.** Training a dictionary for each file is the likely cause, and was not profiled. Sent files now use the quick dictionary. They take 0.26 of the text, as the prototype's did.
- **A span that all replicas had lost could never be mended.** No replica reported the range as whole, so the sequencer throttled its writes, the mending attachment among them. A test with all stores restarted found it. A commit with an attachment now passes the throttle.
- Two of the new mutants survived at first. One test had no skipped epochs before its attachment, and in another the attachment's key lay inside the absent replica's range.

## Measured

Each figure is **one run**, of the quick build (Rust at opt-level 1, and an optimized RocksDB). Three machines on loopback shared four cores, with stores of 64 MB and three copies. Other work kept the host's load between 45 and 135, so wall times mean little.
A GB is 1e9 bytes of COPY text, in orders of 1,080 bytes. The archives were taken from generated histories. At 3 GB the index is the covering one.

| job | GB | s/GB | builder | stores | their compaction | wall, s | GB written for each |
|---|--:|--:|--:|--:|--:|--:|--:|
| Restore through the journals, before the patch | 1 | 127.7 | 7.7 | 87.4 | 61.2 | 40 | 6.29 |
| Restore | 1 | 31.6 | 12.1 | 15.2 | 2.0 | 19 | 0.85 |
| Restore | 3 | **18.6** | 10.7 | 6.6 | 0.8 | 27 | 0.84 |
| Restore, while one store loses its disk | 1 | 38.6 | 12.6 | 21.0 | 3.9 | 28 | 0.89 |
| Generation | 1 | 42.0 | 22.1 | 16.7 | 4.4 | 21 | 0.92 |
| Generation | 3 | 27.4 | 19.5 | 6.8 | 2.0 | 33 | 0.87 |

The two sizes fit about 20 s for a restore's 256 files, whatever their size, and 12 s for each GB. Most of the fixed part is the stores' 450 flushes each and their ingestions. **So a restore of 0.3 GB should still cost about 75 s/GB,** which was not run again. The 3 GB of the old path were not run again either.

After each generation `verify` and the audit passed, and the index agreed with a scan for four accounts. Each restore gave the count and sums of its source. `verify` also passed after the lost disk.

## What the storm found

The scenario `files` attaches files while others write, empty and scan the same tables, under every fault. About one seed in ten failed at first.

| failure | cause | cure |
|---|---|---|
| The row log was lost, and ranges never became ready | A waiting file did not outlast a restart. So one loss of power amid an attachment lost its keys on all replicas, which would have ended a continuous backup | Files are kept on the disk until their epoch has been flushed. RocksDB gets a hard link |
| A joiner called its copy safe, and its disk lacked the keys | The flush before an ingestion recorded them as not held | Keys that were empty stay held, and a start deletes what a file has left there. For other keys a joiner waits for the next flush |
| A range stayed throttled under a series of attachments | The first cure for that took the range for incomplete on replicas too | A replica gets the file again from the stream, so only a joiner waits |
| Two builders attached in turn for ever | Each took the other's replacement for a loss | The question whether keys are held ignores a replacement that is under way |

The ingestion also moved to another thread, since it takes several syncs, and all replicas would have stood still together.

## Tested

- Eleven stories in `storage/tests/stories/attachments.rs`, one of them on RocksDB, and the storm.
- Eight tests in `backup/restore/files/tests.rs`, on the simulated cluster under its oracle. Every 7 ms of a load, a replica restarts, or loses its disk, or all restart. Others abandon the builder, or run two at once.
- No test has yet caught the loss of one rule: that a crash amid a replacement leaves the row log of its keys open. So it has no mutant.
- On real processes, a history is generated in two parts, of which one is killed and run again.
