# A damaged log was trimmed before it had caught up

Found by the simulator, at the fresh seed 907748492.

**How it showed.** A sequencer was cut off, and one bit of its log was flipped. With the bit mended, the disk no longer opened as a log.

**Cause.** It had trimmed, and recorded that in a new file which continued the log from the bad record. With that record sound again, the new file continued nothing, and the oldest files were gone. No committed entry was lost.

**Fix.** A recovering replica does not trim while it has sound entries beyond its damage.

**Test.** `a_log_that_damage_has_cut_short_is_not_trimmed`, and a mutant. The first guess blamed [the joining of logs](damaged-logs-were-not-joined.md), which a replica without peers never does.
