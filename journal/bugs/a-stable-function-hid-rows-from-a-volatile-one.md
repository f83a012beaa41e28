# A stable function hid its statement's rows from a volatile one

Found by the tester of SQL, a model.

## How it showed

In `UPDATE t SET n = wrapped()`, a volatile function that the stable `wrapped` called did not see the rows that had been updated before.

## Cause

Early writes stopped at a stable caller, since its statement kept no past by which to hide them from itself.

## Fix

A write whose stable routines name a volatile one, directly or not, is planned as interleaved. Its rows are then written early through them too.
If a view or computed text hides the call from that search, a read that would miss rows is refused with 0A000.

Two other ways were rejected. To take the past only when it is needed is too late for the scans that are open. To interleave every write with a stable function would cost all of them their deltas.

Cost: such writes lose their deltas, as with a direct call.

## What the fix broke

A tester of the fixes, a model, found that the refusal also hit a stable default, and a `COPY` under a stable trigger. A default's calls were not searched, and a `COPY` kept no past. Both are mended: `writes/copy::a_stable_default_may_call_a_volatile_reader_of_its_table`.
A tester, a model, also found that such a default saw no earlier row of an `INSERT … SELECT`. It had the same cause, and the same commit mended it: `writes/copy::a_volatile_function_behind_a_stable_default_sees_earlier_rows`.
A `COPY` into a plain table [was mended later](a-load-hid-its-rows-from-a-default.md).

## Tests

`catalog/options_and_settings::rare_calls_settings_and_view_columns_go_as_in_postgresql`, and the story `tests/stories/routines/routines_within.story`.
