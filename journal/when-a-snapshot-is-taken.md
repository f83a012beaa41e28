# When a snapshot is taken

**Problem:** with no fault at all, asyncpg's `prepare()` and then `fetch()` missed a commit that was acknowledged between the two.
**Decision:** a snapshot that is taken only to read the catalog is provisional, and is dropped whenever the gateway waits for its client.
**The number:** through three stock drivers, 69 of 110 reads were stale before, and none after. Our own client saw none in 226, before or after.

## How we knew

Somebody attacked version 0.2 from outside with asyncpg. Parse needs the catalog, the catalog needs a snapshot, and the transaction kept
that snapshot until Sync. PostgreSQL does the same at `REPEATABLE READ`, but our third promise is stronger. Hundreds of faults had not shown it,
because our own client always sends Parse, Bind, Execute and Sync together.

## The options

These were compared by counting round trips, and only the last was built.

| | round trips for Parse, Bind and Execute in one packet | why not |
|---|--:|---|
| Parse takes a snapshot of its own, and throws it away | one more, for each statement that has no cached plan | libpq and JDBC send unnamed statements this way all day |
| Parse uses the newest catalog that the gateway has heard of | no more | Describe could then miss an acknowledged `ALTER TABLE` |
| Keep the snapshot if it is only a few milliseconds old | no more | It is still stale, only less often, and no safety argument here may use a clock |
| **Keep it if the Execute had already arrived** | no more | |

A snapshot that is requested after a message has arrived includes all that was acknowledged before the message was sent. The gateway
knows when it runs out of input, so the rule is exact, and it is one call: `Session::pause`.

A pipeline without `BEGIN` is still one transaction up to its Sync, with one snapshot, even if the client flushes and waits in the middle.
A fresh snapshot for each Execute would be fresher, but would let such a pipeline see half of another transaction, or lose an update.

## Its relatives

Reading the code with the defect in mind found these, each with a story in `tests/clients/asyncpg_program.py`:

- `PREPARE`, `EXPLAIN`, `LOCK` and `SET CONSTRAINTS` fixed the snapshot too.
- A statement's clock, and so its `statement_timeout`, started at Parse.
- Bind read an enum parameter by the last catalog that the session had seen, so a label that had just been added was refused.
- A prepared `timestamptz` literal was read again after `SET timezone`.
- A renamed column went unnoticed by a prepared `SELECT *`. And the error for a changed result lacked the name of PostgreSQL's
  routine, which is how asyncpg, JDBC and Rails know to prepare again.

## The fuzzer

`scripts/compare-protocol` sends random messages to both servers. At first 153 of its 154 conversations differed. Most differences were
in what nobody relies on, such as executing a finished portal. These mattered:

- **Half a pipeline could commit.** libpq sends a Sync after the Execute of a COPY, and the server must ignore it. The gateway saw it
  coming, and committed at the end of the COPY, even if the client then went on and failed.
- An empty Query did not commit the implicit transaction before it, though it answered "idle".
- `CREATE DATABASE` and `CREATE INDEX CONCURRENTLY` were refused unless their Sync came in the same packet.
- A prepared `FETCH` or `EXECUTE` kept its first description after its cursor or statement had been made anew.

A run of 1,009,269 messages in 6,076 conversations then judged 53,618 rows for freshness, and found none stale. 806 conversations ended at a
difference that the fuzzer explains, half of them about what is left of a failed portal. Two were unexplained. In one, a portal outlived the failure
of its savepoint, which is fixed. In the other, a read was fresher than the fuzzer allowed, because it took the Execute of a held cursor to fix a snapshot.

Random sequences that are drawn blindly mostly fail at their first message. So PostgreSQL gets each message first, and its answers steer the
next. It also crashed, in several ways that the fuzzer now avoids and names. One wrong guess: four conversations seemed to show rows that
a rollback had left behind. They were the tail of the conversation before, which the fuzzer had not waited for.
