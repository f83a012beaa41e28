# A store caught up one bucket at a time

Found by the simulator. It is in 0.5.0, where `loads` 930000116 failed once and was never traced. Class S4.

**How it showed.** A store that had been away was not ready 30 s after the last fault. With another store cut off, a load then never finished either.
During the work on 0.5.1, `loads` 930000116, 1405615693 and 3100000643 each failed so on some commits and passed on their neighbours, since any new message gives a seed another path. One of them was first made to pass by removing a needless message, which mended nothing. The messages of the other two were traced, and that one had the same symptom.

**Cause.** A table that was emptied and filled again, or that got files, cannot be caught up from the change log. The peer said so for the first such bucket only. The asker wants to hear that twice, and pauses for 25 ms each time. So each such table took 13 s, however small.

**Fix.** The peer names all such buckets that its page of the log has.

**What is left.** Those buckets are still copied one by one. The test's table takes 5 s.

**Tests.** `it_gives_up_on_a_refilled_table_in_all_buckets_at_once` in storage's stories, and the three seeds.
