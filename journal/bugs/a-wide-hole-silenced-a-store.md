# A wide hole in one file silenced its store

Found by the tester of [the fix for sound blocks](a-sound-block-between-two-bad-ones-is-given-up.md), a model. That fix had caused it.

**How it showed.** With 12 MB of zeros in a table file, and keys that shared 500 bytes, the store answered nothing for over 45 s.

**Cause.** The start of each block in the fence was bisected anew from the key's first byte, at nine tests a byte.

**Fix.** One bisection over lengths first finds what the boundary shares with the block before. The search still takes time for each block of the hole, on the store's own thread.

**Test.** `storage/a_store_with_a_wide_hole_in_one_file_keeps_answering.py`.
