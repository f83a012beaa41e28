# Savepoints filled the gateway

## How it showed

A role with no grant repeated `SAVEPOINT` and `SET LOCAL`. One session took a gateway past twice its memory limit, and was never refused.

## Cause

Each savepoint keeps the settings that were in force. Memory is judged at the checkpoints of work that can be stopped, and these statements had none.

## Fix

While memory is scarce, `SAVEPOINT`, `SET` and `NOTIFY` begin with such a checkpoint. `ROLLBACK`, `RELEASE` and `RESET` always work.

## Tests

`tests/bugs/limits/savepoints_and_settings_stay_within_the_gateways_memory.py`.

## Attempts to break it

None yet.

## Cost

Those three read the process's count of memory.
