# Only 64 transactions of a thread kept their snapshots

Found by the tester of storage, a model, on 0.4.0.

**How it showed.** With 69 others open, a transaction got "snapshot too old" after five minutes.

**Cause.** A gateway's thread named only its 64 oldest snapshots to storage, and a store held only 1,024 in all.

**Fix.** A thread names them all, and a store holds 65,536. Beyond 64, it looks through them ten times a second, and not in every turn.

**Tests.** `tests/bugs/storage/many_long_transactions_keep_their_snapshots.py`.

**Cost.** One small message to each store in ten seconds, for each snapshot that is older than that.
