# Keys that were given back filled the gateway

Found by the tester of the fixes to locks, a model. It was a regression of [a fix in 0.4.1](skip-locked-passed-a-row-during-a-scale.md), and in no release.

**How it showed.** Open transactions had each locked 60,000 keys of 1 KB and rolled back to a savepoint. After nine, a gateway with a limit of 512 MB had 726 MB.

**Cause.** Each transaction remembered up to 65,536 keys that it had given back. Nothing bounded their bytes or their sum, and no session was charged for them.

**Fix.** The bytes are counted. If a thread's transactions have over 8 MiB at a renewal of their leases, those with over 4 KiB forget theirs.

**Cost.** That is about 100,000 short keys for a thread. A key that is forgotten just as its queue is being transferred stays locked until its transaction ends, as any such key did in 0.4.0.

**Test.** `tests/bugs/limits/keys_that_were_given_back_stay_within_the_gateways_memory.py`.
