# The fault test passed with gaps

## How it showed

`ledgerline faults` passed a run in which commits stopped for over 4 s after single faults. It excused 55 reads of over 2.5 s.

## Cause

Gaps were only reported. A read was excused for twice any time in which its gateway had left a ping unanswered, whatever the reason.

## Fix

There are two strict verdicts on time, beside all the old ones. `Gap` is a second without a probe's commit or read, at a gateway that a fault of one machine or link has spared.
`ReadLimit` is now also any read of over 2.5 s during which no fault was aimed at its gateway.

The recorder notes when its own naps, or its syncs of a small file, are 100 ms late. A wait is a breach if it has a part of the full limit with no such stall.
If it has none, the test could not tell, and exits with 2. `--untimed` leaves both verdicts out, which `make test` does, since it runs many tests at once.

## Tests

`a_gap_of_a_second_after_a_single_fault_fails_unless_the_machine_stalled` and `only_a_fault_of_its_own_gateway_excuses_a_slow_read`.
`tests/bugs/cluster/no_single_fault_gives_a_gap_of_a_second.py` runs the verdicts on a real cluster, alone.

## Attempts to break it

A second review checked that `--untimed` weakens nothing that `make test` had. It skips only `check/time.rs`, which is new. The function that gives the old verdicts, the old `ReadLimit` and
`Recovers` among them, is unchanged, is always called, and still fails the run. The tests' faults, workload and limits are the same.

## Cost

None to the database.
