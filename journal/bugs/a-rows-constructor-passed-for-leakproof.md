# A row's constructor passed for leakproof

Found by the tester of privileges, a model. It is in 0.4.1 and 0.5.0. Class S3.

**How it showed.** `amount <= 700 OR ARRAY[ROW(ROW(… id …))] IS NULL`, nested 501 deep, was tested before the policy. It failed exactly if a hidden row had a larger amount.

**Cause.** The constructor fails beyond 500 levels. Of the same kind, a comparison of arrays of records fails if their fields' types differ.

**Fix.** No constructor and no comparison is leakproof if it takes a record or an array of records. A comparison of two written rows of plain fields still is, so pagination by key keeps its index.

**Test.** `access/a_condition_that_builds_a_row_sees_no_hidden_row.py`. A story of the same was written and dropped, since so deep a statement overflows the stack of the stories' own thread, with or without a policy.
