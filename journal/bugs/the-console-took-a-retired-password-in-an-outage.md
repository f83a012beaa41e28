# The console took a retired password in an outage (K14)

Found by the tester of known bugs and leads, a model.

## How it showed

A password that was changed 5 s before an outage opened the console throughout it.

## Cause

An idle console read the verifier once a minute, which was chosen for 1,000 machines.

## Fix

The interval follows the cluster's size: 2 s up to 33 machines, and 60 ms for each machine beyond. **So a larger cluster still has a longer window.** Refusing every password in an outage would close it, but that is when the console is needed.

Cost: the routers serve up to 17 such reads a second, as they did at 1,000 machines.

## Test

`tests/bugs/access/a_console_that_cannot_read_takes_no_retired_password.py`
