# The cut-over compared the two sides after it had opened the target

## How it showed

`--cut-over` reported success over missing rows. The difference was told once the application was writing to the target, and the next importer said "The import is finished."

## Cause

The comparison came after the switch and the dropping of the slot, and nothing recorded its outcome.

## Fix

The order is now: close the source, drain, compare, and open the target in one commit with the verdict. Any error that will not pass calls the cut-over off and opens the source again. One row in the target decides between the two, so at most one side is open. An importer that is killed before that commit compares anew.

## Tests

In `tests/bugs/import`: `a_failed_comparison_is_never_called_finished.py`, `a_cut_over_leaves_exactly_one_side_open.py`, `an_import_under_faults_ends_equal_or_refuses.py`.

## Attempts to break it

A second engineer, who did not write the fix, tried a kill while the cut-over was called off. `--abandon` then opened the source, but
[`--cut-over` did not](a-cut-over-that-was-called-off-left-both-sides-closed.md). That is fixed.

## Cost

Writes are stopped for as long as both sides take to read, unless `--cut-over` is given `--no-compare`. The tables of `ledgerline_import` have changed, so an import that 0.3 began must be abandoned with 0.3.
