# A new replica waited for ever for a source that had died

## How it showed

A replica that joined the sequencer or a journal never caught up if the peer that it had chosen to copy from died meanwhile. Its group stayed short of a voter.

## Cause

It copied only from the peer whose first answer was the best. That answer stays the best, since a replica keeps each peer's lowest so as not to chase a growing log.

## Fix

The lowest answers remain the goal. The source is any peer whose latest answer is at least that recent, and one that has missed four rounds of probes is left for another (`Recovery::choose_source`).

## Tests

`a_newcomer_catches_up_although_its_source_dies` in `crates/base/consensus/tests/group`, and `tests/bugs/cluster/a_new_replica_catches_up_although_its_source_died.py`.

## Attempts to break it

A second review ran 1,000 fresh seeds of each kind of storm in `crates/base/consensus/tests/group`, whose newcomers lose their sources to crashes, pauses and cuts. The group recovered from each.

## Cost

None.
