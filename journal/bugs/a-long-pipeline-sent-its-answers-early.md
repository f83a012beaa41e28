# A long pipeline's answers were sent before anybody had asked for them

## How it showed

A pipeline of over about 4 KB that was sent whole got 40001 with no fault, if a rival had changed one of its early answers.

## Cause

The gateway sent what it had before each read of the socket. An answer that has left [cannot be replaced](a-pipeline-kept-answers-that-nobody-had-seen.md).

## Fix

In the middle of a pipeline it reads on first (`read_on` in `gateway/src/socket.rs`). To try only once would fail whenever the rest is still on the network.
So the answers leave at a Sync, a Flush or an error, when they fill the buffer of 64 KB, or when the client has been silent for 100 ms.

## Tests

In `tests/bugs/outcomes`: `a_long_pipeline_that_is_sent_whole_needs_no_retry.py` and `a_pipeline_that_stops_short_gets_its_answers.py`.

## Attempts to break it

A second review ran the programs of psycopg, asyncpg, JDBC, pgx and node, and compared 5,000 random messages with PostgreSQL.
Pipelines of 1,200 statements with notices, notifications and flushes ran over TLS and a Unix socket. Nothing hung, and nothing was lost.

On 95d1de0c, 4,000 and 6,000 sessions each left 60 KB of answers in an unfinished pipeline. A gateway of 256 MB took 243 and 253 MB, and another role's inserts all succeeded.

## Cost

A client that waits for an answer without having sent Sync or Flush gets it 100 ms later. From PostgreSQL it would get none.
