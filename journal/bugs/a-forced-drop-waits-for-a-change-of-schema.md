# A forced drop waits for an open change of schema

Found by a developer, a model, when a new line of `databases_share_nothing_but_roles` hung. It is in 0.5.0. Class S5. **It is open.**

**How it shows.** `DROP DATABASE … WITH (FORCE)` waits for as long as a transaction that has created a table there stays open. One that has only written rows is failed, as it should be.

**Cause,** not traced. The drop probably waits for a lock on a name, before any session is ended.

**Test.** `schema/a_forced_drop_does_not_wait_for_an_open_change_of_schema.py`, marked. The line that hung was meant to test an owner's right, and now has a writer of rows.
