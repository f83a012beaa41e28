# A record of clients under faults, on 0.4.0

Made by the tester of records, a model. `record.py` and `own.py` are that tester's tools, and are not in the repository.

Five machines as network namespaces and three gateways, on eight cores and one real disk. Each run was made once.
`check` is that of `tests/promises`, `record.py` is the recorder with a model (TLS, both meanings of READ COMMITTED), and `own.py` is a new load on one hot bucket or of bulk transactions, whose judge has had no planted breaches.

Of 386 promises, 81 held, 3 were broken and 302 were not judged. "Held" speaks only of these records: known bugs break many of the same promises.

Not judged: staged loads under faults (D41; run 6 is unfinished), load heavy enough for real batching (about 1.2 write sets a batch here), `check damage`, zones, and 48 journals.

## Runs

| run | options and seed | faults | counts | outcome |
|---|---|---|---|---|
| 1 | `check --seconds 300 --seed 9101` | 46: foreign-disk 1, calm 2, kill 9, lossy 2, freeze 14, replace 2, scale 1, restart 2, old-disk 2, isolate 2, empty-disk 3, flurry 2, flap 3, power-off 1 | 463443 operations (ok: 406968, failed: 56217, doubt: 258) | All that it judged held. Longest read 2.00 s |
| 2 | `record.py --seed 9201 --seconds 130 --only flurry,old-disk,empty-disk,checkers-in-flurry,reset,kill:checker,freeze:checker,flap,isolate,power-off,put-back,replace` | 18: flap 1, empty-disk 1, put-back 2, reset 2, old-disk 1, isolate 1, flurry 1, power-off 2, kill 2, freeze 1, checkers-in-flurry 2, replace 2 | transactions ok: 195032, lost: 1375, 40001: 1050, 57014: 13353, 23503: 852, 23505: 2593, rolled-back: 358, 23P01: 338, 55P03: 77, 23514: 41, 40P01: 6, 42710: 1, hang: 4 | D33, D36 and D59 broken, as in known bugs. Four hangs (D9) and two silent listeners (D235) were connections to a machine that was frozen and then removed for good, and are not counted. Longest read 1.97 s |
| 3 | `check copies --seconds 90 --seed 9102` | 8: kill 4, lossy 1, scale 1, foreign-disk 1, replace 1 | 104594 operations (ok: 92916, failed: 11603, doubt: 75) | All that it judged held, but a read took 2.06 s. An export and a follow were refused while a disk of another cluster was in place. Run 4 and the judge of run 2 shared its cores |
| 4 | `own.py hot --seconds 10`, seed 1 | none | 7179 operations: 6206 ok, 973 failed | Held. A trial of the load: no bucket was divided |
| 5 | `own.py hot --seed 9301 --seconds 55 --only kill:checker,freeze:checker,flap:checker,restart:checker,scale:checkers,isolate:checker-machine,freeze:router,kill:sequencer-leader,flurry` | 14 faults {'freeze': 2, 'restart': 5, 'isolate': 2, 'flurry': 2, 'scale': 2, 'kill': 1} | reshapes 10 44777 operations {'ok': 38570, 'failed': 6180, 'doubt': 27} | Held |
| 6 | `own.py staged --seed 9401 --seconds 70 --between 1 --only kill:checker,freeze:checker,kill:storage,freeze:storage,kill:router,kill:journal-leader,kill:sequencer-leader,freeze:journal-leader,restart:switch,empty-disk:storage,old-disk:storage,old-disk:journal-leader` | 11: old-disk 1, empty-disk 2, restart 2, kill 4, freeze 2 | 3387 operations, 196 bulk transactions (56 committed; 28 of 114 on tables with no other writer) | Stopped for lack of time, before the final tables and `verify`. 0 of 331 reads differed from the model. 137 failed at once because the load misspelt a setting, among them all 86 failures with no other writer. Nothing confirmed that the loads were staged |

## Verdicts

A promise that is not listed was not judged. The ids are from an independent list of 386.

| id | verdict | evidence |
|---|---|---|
| B2 | held | run 1: 166569 checks; run 3: 38376 checks |
| B3 | held | run 1: 249633 checks; run 3: 51159 checks |
| B4 | held | run 1: 58968 checks; run 3: 12368 checks |
| B5 | held | run 1: 254560 checks; run 3: 51978 checks |
| B6 | held | Only within the judge's 2.5 s: the longest reads were 2.00, 1.97 and 2.06 s, the last on overloaded cores |
| B7 | held | run 1: 18212 checks; run 3: 3832 checks |
| B8 | held | run 1: 34174 checks; run 3: 7881 checks |
| B9 | held | run 1: 28253 checks; run 3: 6310 checks |
| B11 | held | run 1: 2910 checks; run 3: 309 checks |
| D1 | held | run 1: 1 checks; run 3: 1 checks |
| D2 | held | run 1: 10 checks |
| D3 | held | run 1: 5 checks |
| D4 | held | run 1: 74992 checks; run 3: 14813 checks |
| D5 | held | run 1: 1498 checks; run 3: 349 checks |
| D6 | held | run 1: 27 checks; run 3: 5 checks |
| D7 | held | run 1: 2 checks |
| D8 | held | run 1: 2 checks; run 3: 1 checks |
| D9 | held | run 1: 463497 checks; run 3: 104609 checks |
| D10 | held | run 1: 1 checks; run 3: 1 checks |
| D11 | held | run 1: 1740 checks; run 3: 994 checks |
| D12 | held | run 1: 1 checks |
| D20 | held | run 1: 151159 checks; run 3: 29777 checks |
| D21 | held | run 1: 5268 checks; run 3: 1149 checks |
| D22 | held | run 1: 53198 checks; run 3: 9522 checks |
| D23 | held | run 1: 2415 checks; run 3: 464 checks |
| D24 | held | run 1: 20756 checks; run 3: 4306 checks |
| D25 | held | run 1: 4596 checks; run 3: 906 checks |
| D26 | held | run 1: 57322 checks; run 3: 10302 checks |
| D27 | held | run 1: 138 checks; run 3: 39 checks |
| D28 | held | run 1: 29909 checks; run 3: 5984 checks |
| D29 | held | run 1: 3426 checks; run 3: 782 checks |
| D30 | held | run 1: 1678 checks; run 3: 330 checks |
| D31 | held | run 1: 20258 checks; run 3: 4557 checks |
| D32 | held | run 1: 326268 checks; run 3: 83715 checks |
| D33 | broken | Run 2: 17 pairs were heard in another order than the slot's. Matches `feed/notifications_come_in_the_order_of_their_commits.py` |
| D34 | held | run 1: 399 checks; run 3: 161 checks |
| D35 | held | run 1: 32 checks; run 3: 7 checks |
| D36 | broken | Run 2: one pipeline with ROLLBACK TO got 40001 with no fault. Matches `isolation/a_pipeline_that_rolls_back_to_a_savepoint_needs_no_retry.py` |
| D37 | held | run 1: 16620 checks; run 3: 4214 checks |
| D38 | held | run 1: 94 checks; run 3: 33 checks |
| D39 | held | run 1: 6086 checks; run 3: 1120 checks |
| D40 | held | run 1: 32 checks; run 3: 12 checks |
| D41 | not judged | Run 6 is unfinished |
| D42 | held | run 1: 4 checks; run 3: 2 checks |
| D50 | held | run 1: 11087 checks; run 3: 2655 checks |
| D51 | held | run 1: 3521 checks; run 3: 3151 checks |
| D52 | held | run 1: 12 checks; run 3: 3 checks |
| D53 | held | run 1: 7517 checks; run 3: 6639 checks |
| D54 | held | run 1: 402 checks; run 3: 132 checks |
| D55 | held | run 1: 462 checks; run 3: 134 checks |
| D56 | held | run 1: 2 checks; run 3: 2 checks |
| D58 | held | run 1: 4432 checks; run 3: 1234 checks |
| D59 | broken | Run 2: a statement with a timeout of at most 100 ms took 1.97 s during a replacement. Probably `limits/a_wait_for_a_snapshot_heeds_statement_timeout.py` |
| D62 | held | run 1: 17 checks; run 3: 3 checks |
| D70 | held | run 3: 56 checks |
| D71 | held | run 3: 35 checks |
| D72 | held | run 3: 37 checks |
| D75 | held | run 1: 635349 checks; run 3: 143656 checks |
| D76 | held | run 1: 4 checks; run 3: 3 checks |
| D77 | held | run 3: 168 checks |
| D78 | held | run 3: 71 checks |
| D82 | held | run 1: 4469 checks; run 3: 1259 checks |
| D90 | held | run 1: 18409 checks; run 3: 4414 checks |
| D91 | held | run 1: 26640 checks; run 3: 6242 checks |
| D92 | held | run 1: 588 checks; run 3: 145 checks |
| D93 | held | run 1: 3 checks; run 3: 2 checks |
| D94 | held | run 1: 10 checks; run 3: 1 checks |
| D95 | held | run 1: 2179 checks; run 3: 595 checks |
| D96 | held | run 1: 597 checks; run 3: 178 checks |
| D98 | held | run 1: 4063 checks; run 3: 3285 checks |
| D99 | held | run 1: 12 checks; run 3: 3 checks |
| D109 | held | run 3: 4 checks |
| D114 | held | run 1: 24 checks; run 3: 2 checks |
| D115 | held | run 1: 124 checks; run 3: 18 checks |
| D116 | held | run 1: 4072 checks; run 3: 862 checks |
| D120 | held | run 1: 10848 checks; run 3: 3303 checks |
| D135 | held | run 1: 29946 checks; run 3: 7420 checks |
| D136 | held | run 1: 18097 checks; run 3: 4415 checks |
| D149 | held | run 1: 5508 checks; run 3: 1348 checks |
| D150 | held | run 1: 7619 checks; run 3: 2329 checks |
| D170 | held | run 1: 5405 checks; run 3: 1409 checks |
| D171 | held | run 1: 6359 checks; run 3: 1614 checks |
| D172 | held | run 1: 2697 checks; run 3: 735 checks |
| D173 | held | run 1: 3395 checks; run 3: 850 checks |
| D174 | held | run 1: 4270 checks; run 3: 1114 checks |
| D395 | not judged | Run 5: bounds were redrawn ten times among 14 faults, and answers stayed right. Whether clients saw the retries was not judged |
