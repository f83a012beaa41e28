# A file that had not come ended the row log

Found by the tester of storage, a model. It is in 0.5.0. Class S1.

**How it showed.** A range moved to three other stores while a load's files waited to be attached. Every slot was then lost, with no fault.

**Cause.** A store logged only the keys whose rows it held. All three lacked the file, so all three stopped logging its keys until the load attached them again. Nothing changed there meanwhile, but nobody could say so.

**Fix.** A store goes on logging keys whose rows it lacks, until a change needs such a row. That one rule covers a missing file, a crash amid an attachment and damage, and replaces the special case for the second.
The finder's suggestion, to go on logging without an end, would have been wrong: a single replica that lacks a file would log later updates without the rows that they found.

**Cost.** One test of an empty set for each epoch, and only while there is a slot.

**Tests.** `keys_whose_file_has_not_come_are_logged_until_a_change_needs_their_rows` in storage's stories, `a_slot_outlasts_files_that_every_replica_has_lost` in the session's tests, and `feed/a_slot_outlasts_a_move_of_ranges_during_a_load.py`.
