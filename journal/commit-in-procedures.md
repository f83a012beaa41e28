# COMMIT in procedures

A routine is part of its client's statement, which may be run again from its start, and which borrows one transaction. A `COMMIT` breaks both rules.

So a procedure that comes to a `COMMIT` does not commit. It unwinds, and each block and loop leaves its place and its variables behind. The session ends the transaction as it would
a client's, and runs the call again as a new statement, which finds those frames and goes straight back to where it was. Each stretch between two commits is thus an ordinary statement:
it is run again after a conflict, and only from its own start.

| option | why not |
|---|---|
| Swap the transaction under the running call | Every operator borrows it, and a second run would repeat what has been committed |
| Commit from within the executor | Temporary tables, notifications, staged loads and revocations are all settled by the session's commit |
