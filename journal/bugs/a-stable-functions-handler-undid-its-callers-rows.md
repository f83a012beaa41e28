# A stable function's handler undid its caller's rows

Found by the fixer of queries, a model.

## How it showed

An `INSERT` of three rows reported three and stored one. Its trigger called a stable function, which read the table and caught `no_data_found`. 0.4.0 has it too.
It was seen by reading, while [a nearby bug](a-stable-function-hid-rows-from-a-volatile-one.md) was mended.

## Cause

A statement's rows are written early when a routine reads their table. That fell within the savepoint of the function's block, and so was undone. Only volatile routines wrote them before their savepoints.

## Fix

Every block with handlers first writes all that its statements could have written early. One function, `write_early_for`, decides that for both. The executor's other savepoints already come after such a write.

Cost: such a block has the rows before it written one by one, as in a volatile function.

## Tests

`routines/loops_and_handlers::a_stable_functions_handler_undoes_no_row_of_its_caller`, and the story `tests/stories/routines/routines_within.story`, which has a mutant.
