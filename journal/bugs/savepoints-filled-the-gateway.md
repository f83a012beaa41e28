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

A second review tried savepoints with `set_config`, with `RESET` and alone, and many `LISTEN`s, `NOTIFY`s, `PREPARE`s and `DECLARE`s. Each was refused in the end, could roll back, and hindered no other session. With a limit of 256 MB, the process's resident peak was up to 277 MB. That was [a bug of its own](the-limit-left-out-code-and-waste.md).

## Cost

Those three read the process's count of memory.
