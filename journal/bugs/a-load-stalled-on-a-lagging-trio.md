# A load stalled on a lagging trio

## How it showed

The lead of the trial over 3 TB, a model, saw `generate` give up after nine parts in ten were done. One store had attached 774 files for 556.

## Cause

Builders attached rows again when they were slow to become safe, and took over spans that only waited for a slow store. Each repeat cost that store a compaction.

## Fix

A run waits for the rows that another has attached, and builders show that they are alive. See [a load that ends by itself](../a-load-that-ends-by-itself.md).

## Tests

- tests/bugs/backup/a_generated_load_repeats_no_file_at_a_slow_trio.py
- `a_run_waits_for_slow_replicas_to_take_in_the_file_of_another`, in crates/operate/backup/src/restore/files/tests.rs

## Cost

A restore goes at the pace of the slowest replica that answers, and may wait 30 s for it before each file.
