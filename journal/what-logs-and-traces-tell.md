# What logs and traces tell

**The problem.** A role under a policy found another tenant's largest payout in twenty queries, by the lookups that `ledgerline.trace` counted. And a role under `log_statement = 'all'` hid a whole `DO` block by a comment with the word `password`.
**The decision.** A trace is sent only if the role may read every table that the transaction used. The log omits only the passwords of roles, and has a line for each statement that another one runs by `EXECUTE`.

## The trace

| option | verdict |
|---|---|
| Keep the setting for superusers | It breaks the manual's advice, and an ordinary role's path is the one worth tracing |
| Leave out the counts | The number of lines tells nearly as much |
| Withhold it if a plan has a policy or a barrier | It misses a definer's routine, a trigger and a cascade. |
| **Withhold it if any table that was used is not fully readable** | Built. Every reader already notes its tables' definitions, so there is one place |

The price is that a role which may only insert into a table gets no trace of that insert. With the setting off, it costs one test of a null pointer for each table.

## The log of statements

- Blanking each string after the word `PASSWORD` is not enough, since `password 'text'` is also a literal of a type that a role can create. So the parser must agree that the statement is about a role.
- A password may be put together, as in `EXECUTE format('ALTER ROLE %I PASSWORD %L', …)`. To blank those strings lets a role hide a second statement in them. So whatever `EXECUTE` runs is logged as it runs, with the same blanking.
- Looking for siblings found three more ways to run a statement unlogged, all by the extended protocol: SQL's `EXECUTE` of a Parse message's statement, `FETCH` from a bound portal, and a portal that a later write had made run ahead.
- The old rule also hid an application's own passwords, as in `UPDATE users SET password = $1`. No rule by names can do that without letting the client choose what is logged. PostgreSQL logs them too.
