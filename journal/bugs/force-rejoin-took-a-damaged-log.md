# `force-rejoin` took a damaged log for a short one

Found by the tester of membership, a model.

## How it showed

One bit was flipped in a sequencer's log. The command accepted that replica, and the 50 commits behind the bit were lost.

## Cause

A replay ended the log at the first bad checksum, as if that were a torn write, and looked no further.

## Fix

The replay searches the rest of the file for sound records, and notes how far they and any stranded files go. A rejoining replica reports that, for as long as its log is behind it.
The command refuses if any replica of the group, named or not, has damage beyond the best log that answers.

## Tests

`a_log_that_is_damaged_before_its_end_says_so_through_restarts` flips a bit in every byte of a log. Also `a_peers_damage_counts_unless_another_log_has_what_follows`, and `tests/bugs/cluster/force_rejoin_refuses_a_replica_whose_log_is_damaged.py`.

## Other tries

The first idea was to count such a replica as one that has forgotten. But a loss of power may keep any sectors of the last write, so two sound replicas can look damaged, and their group would never start.
For the same reason there is `--accept-damage`. Damage to the very last record still cannot be told from a torn write.

## Cost

A start searches the unused end of each file once. No format changes.
