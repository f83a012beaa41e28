# A restore in parts named no privileges to review

Found by the tester of the operator's tools, a model. It is in 0.5.0. Class S5.

**How it showed.** After a restore in parts of a backup of 0.4.0, no command named the privileges that a former owner had kept.

**Cause.** A part skipped the last step of a restore, in the belief that others might still be loading. Each returns only once all are done.

**Fix.** Part 0 takes that step, and so also rebinds the SQL that the older release misread.

**Test.** `backup/a_restore_in_parts_names_the_privileges_to_review.py`.
