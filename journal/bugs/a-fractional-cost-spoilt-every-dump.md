# A function's fractional cost spoilt every dump

Found by the tester of the operator's tools, a model. It is in 0.5.0. Class S4.

**How it showed.** With one function of `COST 0.1`, `SELECT procost FROM pg_proc` panicked, and so `pg_dump` failed.

**Cause.** The column is a `real`, and was given a number that no `real` has. The printer searched in vain for digits that read back as that number.

**Fix.** The catalog rounds the cost and the rows to a `real`. The printer does so too, so no other such column can panic.

**Test.** The story `a_fractional_cost_is_shown_as_a_real`.
