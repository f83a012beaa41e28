# A reader asked only dead nodes

## How it showed

In the simulator's storm 64020496 a machine with four storage processes was lost. A slot's reader then stood still for 25 s or more, and the machine was not removed meanwhile.

## Cause

`LogReader::assign` tried nodes in the order of how often each had failed. A replica that had been silent, or still fetching its log, had failed many times.
It was not asked again until every dead node had failed as often, with time-outs that double up to 10 s.

## Fix

The reader asks the node whose last failure is oldest. The count sets only the time-out.

## Tests

`replicas_that_have_often_failed_are_asked_again_after_one_try_of_each_dead_node` in the simulator's `row_log.rs` scripts the cause, and fails without the fix.
The seed is in `seeds.rs`, and in `a_stream_goes_on_after_a_machine_with_much_storage_is_lost.py` in `tests/bugs/feed`. A seed takes another path after a change to a role, so it proves less.

## Attempts to break it

A second review found no fault, by reading alone. Only the order of asking has changed. The nodes that may be asked are the same, and a tie still goes to a replica.

## Cost

A node that has failed once gets no more turns than one that has long been dead. So while no replica answers, each round of asking may take up to 10 s for each dead node.
