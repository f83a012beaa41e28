# Audits and certificates

**Problem.** An auditor asks who logged in, who changed a schema or a right, and whether the company's own certificates are used. Only failed logins were logged, and only the first certificate of a file was read.

| choice | other options, and why not |
|---|---|
| A change is kept in the transaction's state, and logged just before its commit | At its statement, it would be logged again by each rerun, and also if it is undone. After the commit, a crash would leave no line |
| The audit log is off unless the operator asks, as the unit file and the chart do | On by default, thousands of logins would block a gateway whose standard error is a pipe that nobody reads |
| `log_statement` turns lowering off at `mod` and `all` | A hook in each short path costs everybody, and the next such path would forget it |
| Certificates are read again when a connection is made, once a second at most | A timer would wake hundreds of idle processes. A signal would have to reach each of them |
| A caller's certificate must carry the nodes' name | Trusting all that the authority signs was safe only while it signed nothing else |

None of these was timed.
