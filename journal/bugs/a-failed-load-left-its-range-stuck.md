# A load that failed during a move left its range stuck

Found by the tester of storage, a model. It is in 0.5.0. Class S4.

**How it showed.** A load's files had gone to replicas that were then replaced, and the load failed for a duplicate. No replica held those keys, so the range was throttled for good, and with it the writes of other tables.

**Cause.** The commit that ends a load's lease asked the stores once which keys they had lost. They had not got to the attachment yet. Silence counted as "nothing is lost" too.

**Fix.** That commit asks nobody, and attaches no rows to all the load's keys, which every replica can do. To ask at the commit's snapshot would still have raced with the last attachment. The question's code is deleted.

**Cost.** A staged statement that is rolled back writes 256 more keys, or more if its storages' ids are not adjacent.

**Test.** `storage/writes_go_on_after_a_load_has_failed_during_a_move.py`.
