# `mode()` counted equal text queries apart

Found by a tester of the fixes, a model.

## How it showed

Of `jazz:A`, `jazz:B`, `jazz`, `rock` and `rock`, it gave `rock`.

## Cause

[The values were sorted without their marks](text-queries-differed-within-rows-and-arrays.md), but their runs were counted by bytes.

## Fix

The runs are counted without the marks too.

## Test

`text_search/queries_and_configurations::mode_counts_equal_text_queries_as_one`.
