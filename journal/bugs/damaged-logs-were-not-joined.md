# Logs that were damaged in different places were not joined

Found by a model that read 0.4.0's documents (K5), and first shown by another.

## How it showed

After 50 commits and a loss of power, one bit was flipped in each of a journal's three logs: in the 10th, the 20th and the 30th commit. The cluster stopped with "j0 has forgotten commits", though every record had two sound copies.
With one or two damaged logs, it repaired itself.

## Cause

A replay ends a log at its first bad record. The three replicas agreed on the longest of those beginnings, and elected a leader on it.

## Fix

A replay that meets damage notes where the sound entries beyond it are, each under the position that it follows. A recovering replica that has caught up with its peers appends those that continue its log, and the peers copy them as from any log.
While it has such remnants, it does not rejoin until no peer's log has changed for 20 rounds of probes, which is half a second.

Nothing is overwritten, and the result is a log that some leader really had. No record or message has changed.

## Tests

`tests/bugs/storage/logs_that_are_damaged_in_different_places_repair_each_other.py`. The test of that name in `consensus` has 200 seeds, each with two bad records in every log, over several files and terms.
`entries_beyond_damage_do_not_continue_another_leaders_log` guards the rule of safety. Each of those two has a mutant.

## Other tries

- Correcting a bit by its checksum would have passed the reproduction, and done nothing for a bad sector. It was not built.
- The seeded test first changed terms by restarting the leader's machine. Seed 63 then made no progress, which is the first case below. The test now cuts the leader off, and that case has its own.
- A wait of 40 rounds failed `entries_that_no_peer_has_are_set_aside_for_an_operator`, which allows a second. The wait was shortened, and the test stayed.

## What is left

- If two logs are damaged before the record of their replica's latest incarnation, both count as disks that have forgotten, and the group stays down. `logs_that_are_damaged_from_before_a_restart_repair_each_other.py` is marked.
  To believe such a record from beyond the damage would let the group start, and lose commits whenever the holes could not be filled.
- If the only peer that can go on stalls for that half second, the others give up their remnants. The cluster then stops and says so, as it did before. That is by reading, and was not shown.

## Cost

None for a commit or a read. A start that meets damage reads its log twice, and may rejoin half a second later.
