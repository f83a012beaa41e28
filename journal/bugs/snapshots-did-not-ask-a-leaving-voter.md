# Snapshots did not ask a voter that was leaving

Found by the tester of membership, a model.

## How it showed

One machine failed just as `scale` moved another replica of the sequencer. Every read failed for over 30 s, although cuts went on.

## Cause

A snapshot needs a majority of Raft's voters, and asked only the replicas that the topology listed.

## Fix

An overdue request also goes to every voter that a reply names.

## Tests

`a_voter_that_is_no_longer_listed_is_asked_too`, and `tests/bugs/cluster/reads_go_on_if_a_machine_fails_while_the_sequencer_moves.py`.

## Cost

While such a voter is needed, a snapshot takes up to 10 ms more. Otherwise no message is added.
