# Waits that have not ended

**Problem.** One idle session held a hot row, and commits fell to 0. With 20 sessions stuck for 10 s, the console said "Healthy", "0 transactions under way", and a lock wait of 0.557 ms.
Every wait was recorded when it ended.

**Decision.** Each gateway thread looks at its own sessions four times a second. While some have waited for half a second, it asks the other gateways who holds those keys. A statement records nothing for this but the start of its transaction.

| option | outcome |
|---|---|
| The checkers report their queues | Not built. They know transactions, and no session, user or statement |
| The console runs `pg_blocking_pids` | Not built. It would need an SQL login, and lists every lock of the cluster. A scheduler that waits for an advisory lock all day would cause that every second |
| Each thread reports its oldest transactions with their keys, and the console joins them | Not built. With thousands of transactions that pause for a payment, the holder need not be among the oldest few |
| Ask only about the awaited keys | Chosen. A holder is found by one lookup for each key, however many locks it has |

The first version asked only for holders. Behind a migration that waited for an idle writer, five of six checkouts then had nobody to blame, since they queued at stripes of the table's lock that nobody held.
So those who are ahead in the queue of a table's lock count too, and the console follows the chain to its head.

The answers go to the console as notes in the gateway's report, so no message had to change but the question. Prometheus gets three gauges and no note.

**A blocked session is a warning, and no problem.** `restart` and `scale` wait for a healthy cluster, and any client could otherwise stop them.

**`transaction_timeout`** is not checked at those looks, which would be a quarter of a second late. It is checked whenever the session waits, where a termination is.

## Costs and limits

- Each thread passes over its sessions eight times a second. That has not been timed in an optimised build.
- In a cluster of over 32 gateway threads, each asks only now and then, so a holder is named later.
- A transaction with very many locks is never shown as waiting, since the search would hold up its thread. It is shown as a holder, by the keys that it holds one by one.
- A chain is followed through the first eight waiters of each holder on each thread.
