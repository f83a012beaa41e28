# Seeing and stopping sessions, and rights that end when they are revoked

**Problem.** An operator could neither see nor stop a session, and an old snapshot brought back revoked rights.
**Decision.** Sessions tell nobody what they do, and a reader asks every gateway thread. Rights are checked at the snapshot and in the newest catalog.
**What decided it.** Neither adds a message to a statement, and at 150,000 commits a second anything that did would be paid about a million times a second.

These were chosen by reasoning about messages. Only the chosen design was built.

## Where the sessions' state lives

| option | each statement pays | a reader pays | why not |
|---|---|---|---|
| A table of sessions | A commit | One scan | It would be most of the cluster's writes |
| Shared memory in each gateway | A lock or atomics, and a copy of the text | A question to each gateway | Workers share nothing today, and locks live in thread-local transactions |
| Publish every 100 ms | Nothing, but each thread copies all its sessions ten times a second | Stale rows | Stopping a session needs a question anyway |
| **Ask on demand** | A pointer to the text, and one reading of the clock for each exchange | A question to each thread | |

The gateway carries a `Question` and its `Answer`s without knowing what they mean, so another view of this kind adds one variant to each.
The same path counts a role's connections, and carries a driver's cancel request to the right gateway. A process id starts with its
gateway's node id, so it is unique with no allocator, and a question about one session goes to one gateway.

A terminated session is dropped wherever it waits, even in a write to a client that has stopped reading. The one exception is a commit,
or 57P01 would no longer mean that nothing was done.

## Rights

The catalog is read at the snapshot, and so were the roles. `SET TRANSACTION SNAPSHOT` was the sharpest case of that, but any open
transaction had the same hole for five minutes. Without passwords it was worse: at a snapshot from before its role existed, a user was the superuser.

Checking only at the import would have left the open transaction. A fresh snapshot for each statement would cost a round trip. But a thread
already hears of every change of schema on its stream, so a statement compares two epochs, and only if they differ loads the newest roles.
A revocation therefore reaches an open transaction as fast as the stream does, and a new transaction at once. That is no slower than PostgreSQL 15, where an open
transaction that has already used a table still ran a prepared statement on it after the `REVOKE`.

DDL was authorized by the difference that it made to the catalog. That cannot forget a kind of statement, but it missed those that make
no difference: `VALIDATE CONSTRAINT` scanned a table for anyone. Now finding an object to alter asks for its ownership too.
