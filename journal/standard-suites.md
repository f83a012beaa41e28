# pgbench, sysbench and TPC-C beside PostgreSQL

[The results](earlier-figures.md#pgbench-sysbench-and-tpc-c) have a later run, with TPC-C.

## On a quiet machine

`benchmarks/standard-suites URL 5 32 pgbench sysbench`, at a5eb358, on 32 cores that ran nothing else. Both systems were set up
as in [the results](earlier-figures.md#one-machine). **One run of 5 s each.** TPC-C was not repeated.

| | Ledgerline | PostgreSQL | PostgreSQL's lead |
|---|--:|--:|--:|
| `pgbench -i -s 10`, seconds | 12 | 1 | |
| pgbench `tpcb-like`, transactions/s | 2,731 | 4,253 | 1.6 |
| pgbench `simple-update`, transactions/s | 4,576 | 13,146 | 2.9 |
| pgbench `select-only`, transactions/s | 32,303 | 135,911 | 4.2 |
| sysbench `prepare`, seconds | 4 | 1 | |
| sysbench `oltp_read_write`, transactions/s | 1,612 | 6,842 | 4.2 |
| pgbench's balances | pass | pass | |

PostgreSQL is ahead on every line, though by much less than on the busy machine below, where its lead in transactions was
5.5 to 33 times. We tried no other number of clients.

## On a busy machine, earlier

`benchmarks/standard-suites URL 10 32`, with two warehouses, at 41ff85d. Ledgerline is the default `ledgerline up`, with one
gateway. PostgreSQL 15 has three copies and waits for two. One run of 10 s each, **on 32 cores that were shared with a load
average of 97 to 194**. These show that the tools run and their checks pass. As measurements they are poor: an earlier run
of sysbench, at a load average above 300, gave 128 for Ledgerline and 96 for PostgreSQL.

| | Ledgerline | PostgreSQL |
|---|---|---|
| `pgbench -i -s 10`, seconds | 17 | 2 |
| pgbench `tpcb-like`, transactions/s | 333 | 1,837 |
| pgbench `simple-update`, transactions/s | 215 | 2,770 |
| pgbench `select-only`, transactions/s | 11,918 | 95,843 |
| sysbench `oltp_read_write`, transactions/s | 62 | 2,031 |
| go-tpc, tpmC | 4,305 | 12,160 |
| go-tpc, failed transactions | 31 | 0 |
| pgbench's balances and go-tpc's consistency check | pass | pass |

PostgreSQL is ahead on every line. With 32 clients in a closed loop these are measures of latency, and each of our statements
crosses several processes, every one of which had to wait for a core.

Three things do not depend on the machine's load:

- go-tpc takes `READ COMMITTED` never to fail, and does not retry. I take its 31 failures to be our 40001s, and did not check each.
  They [turned out](needless-failures.md) to be 31 of its 32 clients quitting, so its tpmC here is that of one.
- sysbench reads ranges of 100 ids of a first key column. Hashing spreads those, so each is 100 lookups here and one scan there.
- `pgbench -i` loads a million rows in one transaction, and then adds the primary key, which rewrites them in another. In that
  earlier run the first of these commits timed out waiting for its journal, with 40001.
