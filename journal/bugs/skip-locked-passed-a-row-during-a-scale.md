# `SKIP LOCKED` passed a free row during a scale

Found by the recorder, in [the release's last checks](../the-release-of-0.4.1.md). **It is open.**

**How it showed.** A transaction inserted a job, locked it and committed. A worker at another gateway then skipped it, while the checkers were being changed. That was one of 8,496 judgements.

**Cause.** It was not traced. The guess is that the lock is handed over before its release arrives.

**Fix.** None was tried, for lack of time.

**Test.** `locks/skip_locked_finds_an_acknowledged_row_while_checkers_change.py` is marked. It showed the bug in one of two runs. Its control held, and so did one run on 0.4.0, which proves little.
