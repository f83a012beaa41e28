# Clients that paused in a COPY held up other writers

Found by the tester of these fixes, a model. S4. No release has it: it came with [the five rules for overload](../five-rules-for-overload.md).

## How it showed

Fifty sessions a second began a `COPY FROM STDIN` and sent no data. Once there were 256 on a thread, an idle cluster refused new ones as "overloaded", and other writers waited a second.

## Cause

A permit was parked only at the end of a statement that had begun to run. One that was held through any other wait used to lapse after a second, which hid that. Now it was overdue, and counted for ever.

## Fix

The gateway parks the permit after each message of the client, so also after an error in planning under a savepoint. Within a statement, `Context::await_client` parks it while a `COPY` waits for data, and while the client does not take the rows of a query, a `FETCH` or a `COPY TO`.
A statement stands aside while it sleeps between looks at another session: at an advisory lock, a table's writers, an index being built, a slot in use, or a session that it has told to end.

Long work, and a statement that waits for the cluster, still count, as they should. So do two rare waits for others: that of `DROP DATABASE` for sessions to leave, and that of a new slot for older loads.

## Cost

A look at the permit after each message, and for each piece of a `COPY`. It was not measured.

## Test

`tests/bugs/checkouts/clients_that_pause_in_a_copy_hold_up_no_other_writer.py` is the reproduction, and `clients_that_pause_anywhere_hold_no_permit.py` beside it has the other waits for a client. Five of its ten cases failed before the fix. The guess that a savepoint, a Parse or a change of schema would leave the permit counting was wrong. The sleeps have no test, and the rule has no mutant.
