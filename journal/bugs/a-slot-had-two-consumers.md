# A slot had two consumers

Found by the tester who recorded faults, a model. It is in 0.5.0. Class S2.

**How it showed.** A consumer's gateway paused for two seconds, and a second consumer got the slot. Both then streamed for good, so each commit was delivered twice.

**Cause.** Whoever wants a slot asks all gateways, and took silence for "not in use". The slot recorded no holder.

**Fix.** To refuse the second consumer would let one dead gateway block the slot. So a session that takes a slot while a gateway is silent draws a number into its state. Each stream compares that number after it has chosen how far to read, and ends with 55006 if it has changed.
A slot that is taken with every gateway answering costs no change of the topology. The number is stored from cluster version 11 on.

`pg_replication_slots` had the same mistake: it called such a slot inactive, so a job that drops inactive slots dropped it. `active` is now NULL there, with a warning. A drop by name still goes ahead, or one dead gateway would block it.

**Cost.** One more snapshot in each round of a stream, which is ten a second when it is idle.

**Tests.** `a_consumer_whose_slot_is_taken_over_is_sent_no_later_commit` in the session's tests, `feed/a_slot_has_one_consumer_after_a_pause_of_its_gateway.py` and `feed/a_slot_in_use_is_not_dropped_during_a_pause_of_its_gateway.py`.

**A second try.** A job that went by `active_pid`, or by the drop's own 55006, still dropped a slot during a pause, as the tester of these fixes, a model, showed. A drop now waits 10 s for a silent gateway. It cannot wait for good, since dropping the slots is the way out once machines are lost. PostgreSQL likewise frees a slot after `wal_sender_timeout`. `feed/a_slot_in_use_is_not_dropped_by_its_pid_during_a_pause.py` shows it.
