# A planned restart ended snapshots

Found by two testers, both models: one tried the leads of 0.4.0, and one checked a record against the promises.

**How it showed.** After `restart --keep-gateways`, readers got "snapshot too old" unless their snapshot was among the four oldest, and over half a minute old.

**Cause.** A store saves only those, and has the others in memory. `restart` waited for nothing but health.

**Fix.** Before it stops a store, `restart` waits until the gateways have named every snapshot that was in use at that moment, which a new metric tells. It then has the store save them all.
A store saves 64 at most, since each keeps files open. With more, `restart` waits for transactions to end, and says so.

We rejected waiting for all transactions to end, since a dump may take hours. To save only at a range's last replica would be quicker, but its readers would have no replica while it restarts.

**Cost.** While transactions are open, each store's turn may take up to 20 s longer, and the time to save them. There are two new messages, so this works only after `ledgerline upgrade`. A restart by other means, such as systemd's, saves nothing more than before.

**Tests.** `tests/bugs/storage/a_fifth_long_snapshot_outlasts_a_rolling_restart.py`, `tests/bugs/schema/a_young_load_outlasts_a_rolling_restart.py` and `many_young_snapshots_are_saved_before_a_planned_restart`.
The second still failed after this fix, for [another reason](a-staged-tables-epoch-was-not-held.md).
