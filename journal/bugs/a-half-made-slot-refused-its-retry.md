# A half-made slot refused its retry

## Who found it

The tester that kept a record, a model.

## How it showed

A slot's creation got 40001 while the sequencer was paused, and the retry got 42710. A little later the slot was gone. 0.4.0 does the same.

## Cause

A slot begins as a temporary one. After a failure it stayed until the gateways' next sweep, and counted as existing meanwhile. So did the temporary slot of a session that had ended.

## Fix

A creation that meets a temporary namesake first asks all gateways whether it is in use, and otherwise drops it by the sweep's own rule. While a gateway does not answer, the name still counts as taken.

## Test

`tests/bugs/outcomes/a_slot_that_got_40001_can_be_created_again.py`, in which twelve sessions create slots through six pauses. It first counted an honest 40003 of a drop as the bug, in two runs of four on busy cores. Such a session now goes on with another name.
