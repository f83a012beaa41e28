# A lookup through a view did not read the view

Found by the tester of transactions and connectors, a model.

## How it showed

A checkout read a price by key through a view, while a job counted the orders and replaced the view. Both committed, under `SERIALIZABLE` and under a common lock, and each had missed the other.

## Cause

Only `Execution::new` counted a program's views and inlined routines as read. A lowered plan makes no execution.

## Fix

One function, `use_program`, does it. `InTransaction::new`, `Writer::new` and `Execution::new` take the program and call it, so nothing can run a program in a transaction without it. It costs two loops over lists that are mostly empty.

The rest of `Execution::new` concerns routines and triggers that run within the statement, and such programs are not lowered. Both callers of the lowered paths already guarded the views that are written through. A single read has no transaction.

## Tests

`tests/stories/isolation/reads_of_views.story`, for a client's lookup and a routine's.
