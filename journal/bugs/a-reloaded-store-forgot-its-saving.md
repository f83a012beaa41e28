# A store that was loaded again forgot that it was saving a snapshot

Found by the tester of storage, a model, on 0.4.0.

**How it showed.** A store was paused while it saved a snapshot, and woke behind a long row that had been trimmed. It panicked when it next saved one.

**Cause.** Loading it again made `Holds` forget the saving, while the engine kept its thread.

**Fix.** `Saved::open_all`, which every load calls, first waits for that thread. It would also have removed the fork under it.

**Tests.** `tests/bugs/storage/a_store_that_was_paused_while_saving_does_not_panic.py`.

**Cost.** Such a load waits for the rest of the saving.
