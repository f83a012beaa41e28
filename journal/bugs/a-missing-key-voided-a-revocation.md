# A missing key voided a revocation

Found by the tester of the operator's tools, a model.

## How it showed

While a machine's `node.key` was missing, its new `revoked.pem` was ignored.

## Cause

The files were read together, and the first error ended that.

## Fix

If a renewal fails for any reason, the lists are read by themselves. Each that can be parsed counts, so one that is cut short voids no other.

## Test

`tests/bugs/access/a_revocation_counts_while_another_file_cannot_be_read.py`

## Cost

None.
