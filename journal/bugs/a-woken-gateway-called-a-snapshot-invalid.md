# A woken gateway called a snapshot invalid

## Who found it

The tester of open leads, a model.

## How it showed

A gateway was paused while another was added. On waking it gave 22023 for a live snapshot of the new one.

## Cause

It asked the gateways of the topology that it had, and all of those answered that they had no such snapshot.

## Fix

It first learns the present version of the topology. A survey by an older one is incomplete, which gives 40001.

## Tries and cost

Only to have the session's thread catch up was tried first, and the test still failed. Another thread carries surveys, and learns of a topology later. An import takes one more round trip. The views of sessions ask in the same way, and were left as they are: in an old transaction they may miss a new gateway for that moment.

## Test

`tests/bugs/transactions/a_woken_gateway_calls_no_live_snapshot_invalid.py`.
