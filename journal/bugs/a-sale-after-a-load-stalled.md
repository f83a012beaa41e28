# A sale after a load stalled

Found by the developer who ran [the full attempt](../the-full-attempt.md), a model, on 90 machines. It has not been tried there again.

We tried it on four cores of a machine that others were using. Three connections for each gateway loaded 3 GB into stores of 256 MB, and a sale of a minute began at once.

| run | build | commits offered a second | the machine's load, on 32 cores | failed requests | what showed |
|---|---|---|---|---|---|
| 1 | Light | 349 | About 110 | 87,691 | The run was wrong: its rate came from a cluster without the history |
| 2 | Light | 63, half of a settled 127 | About 200 | 2,457 | Commits stopped twice for over 10 s, in `COMMIT` itself. Reads went on. It kept no log |
| 3 | Light | 63 | About 50 | 0 | Its load took 352 s in place of 139, which was gentler |
| 4 | Full | 1,500 | About 110 | 816,906 | Far more than a settled cluster sells |
| 5 | Full | 200 | About 110 | 21,137 | Reads queued for 10 s, as on the 90 machines. Traced below |
| 6 | Full | 200 | About 120 | 24,586 | Compaction had normal priority, which did not help |
| 7 | Light, fixed | 125, half of a settled 252 | 127 while settled, then 80 | 0 | The test itself. The p99 of reads was 47 ms. The audit and `verify` passed |
| 8 | Light, fixed | 63 | About 130 | 0 | All compaction shared one core with a busy loop |
| 9 | Light, fixed | 200 | About 100 | 0 | As run 5, but its load took 81 s in place of 129, so its cores were freer |

**Cause.** Stores are slow for a while after a load. In run 5 one spent 80% of its thread on reads that missed its cache, and half of each lookup in the filters of RocksDB's files. The cluster's pace rose from 600 reads a second to 3,000 within the minute.
Meanwhile gateways sent every lookup that took 100 ms to a second replica, which was just as slow. Of 155,421 lookups in 21 s, 71,681 were such copies. So stores that had once fallen behind got nearly twice the work.

**Fix.** While all replicas have been taking over 20 ms beyond the network's distance, a lookup waits five times what the quickest other one takes before it is copied, and at most a third of its limit. In run 9, 7% of the lookups were copies.

**Not explained.** Run 2's stall of commits never came back. Run 8 was to force it. There, congested stores applied nothing for up to 6 s during the load, and one was 42 s behind during the sale. Two such stores would hold commits back, so that remains the likeliest cause.

**Cost.** If a replica freezes while all are overloaded, its reads go elsewhere after up to 0.67 s in place of 0.1.

**Tests.** `no_read_is_sent_twice_while_every_replica_is_slow`, and `tests/bugs/storage/a_sale_right_after_a_load_fails_no_request.py`.
