# One role used up a thread's SQLSTATEs

## How it showed

A routine raised 10,000 different codes. From then on every other role's own code on that thread became 54000, until the gateway was restarted.

## Cause

An error only pointed to its code, so each new one was kept for ever, in a table with a limit.

## Fix

An error holds its five bytes itself, and there is no table.

## Tests

`tests/bugs/limits/one_role_cannot_use_up_what_a_gateway_remembers.py`.

## Attempts to break it

A second review looked for a code that is not five bytes long, which would panic. Only `RAISE` takes one from a client, and it checks that first. The tests and the simulator's checks
that were converted to the new type compare the same codes as before, so they are as strict.

## Cost

None.
