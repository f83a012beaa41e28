# A fence took sound rows whose keys were long

Found by the tester of storage, a model, on 0.4.0.

**How it showed.** Keys shared their first 64 bytes. With one flipped bit on each replica, thousands of rows apart, all three deleted the same 30,000 rows.

**Cause.** A store covers a bad block with a range deletion, so that reads pass over it. It searched for the block's bounds among keys of 64 bytes, and so could not tell such keys apart.

**Fix.** `bisect.rs` finds a bound exactly, byte by byte, whatever its length. Whatever is readable within the deletion is also [written again](a-fence-took-the-rows-around-deleted-ones.md).
Raising the 64 to the longest key, of 8 KB, would have cost 130,000 probes for each bound, however short the keys are.

**Tests.** `tests/bugs/storage/replicas_repair_each_other_although_keys_are_long.py`, and `a_run_is_found_exactly_behind_any_prefix`.

**Cost.** None outside a repair.
