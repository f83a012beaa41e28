# A staged table's epoch was not held

Found by the developer who fixed [planned restarts](a-planned-restart-ended-snapshots.md), a model.

**How it showed.** After a rolling restart, a transaction could read every table but the one that it had loaded. Each store held one snapshot, and the transaction used two.

**Cause.** A staged table is read at the epoch of its adoption. A reader was kept just to keep that epoch in use, but `begin_reading_at` did not tell the gateway's list of snapshots. So the epoch lasted only as long as the stores' history: until they restarted, and five minutes at most.

**Fix.** Every such reader keeps its epoch in use.

**Cost.** A load's transaction holds one more snapshot for each staged table, which stores save as they do any other.

**Test.** `tests/bugs/schema/a_young_load_outlasts_a_rolling_restart.py`
