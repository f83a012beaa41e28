# The release of 0.5

**The result.** The upgrade from 0.4.1 passed twice, and the data of every release opens. The simulator, the mutants and the slow set were **stopped by the clock, each far from its end.** What ran found no loss and no wrong answer, and one seed in which clients never finish.

## Old data

| `scripts/upgrade-drill` from da644a2b to | verdict |
|---|---|
| 356d5060 | Passed. All 15,237 acknowledged commits were found, and no request failed. The reads' p99 was 4.8 s |
| da644a2b itself, as a control for those reads, beside builds | **Failed:** 4,402 requests timed out, and the reads' p99 was 10 s. Nothing was lost. So the slow reads are not new |
| 145cb2cc, the release | Passed. All 15,229 were found, and no request failed. The reads' p99 was 2.2 s, at a load average of over 100 |

The directories of all releases opened on 043c7c69, and the backups of all earlier ones were restored. The test of 0.5's own backup failed at first, because its new script compared the text of a check that a restore rebinds, as the manual says.
That column was dropped, and a second reader accepted that. 0.5 was then recorded again with 145cb2cc, which answers from each recording as it should. Its recorded load is too small for sorted files, and only its index is large enough.

## The last checks

They ran on 80075b03, which lacks one later fix of placement, e3970289. The machine's load average was 110 to 200 on 32 cores, and the builds took half an hour.

| check | finished | found |
|---|---|---|
| Fresh seeds, from 911290608 | 10,500 of 20,000 | **Seed 911292121:** `no progress`, as the clients of two gateways never finish. Its cause is not known, and `the_simulators_cluster_recovers_in_time` now has it. The rest passed |
| Mutants | 191 of 752 were caught, and all 752 still apply and compile | None was reported as missed, but that verdict comes last, so a survivor would not have shown. None of the 394 that a crate's tests must catch was tried |
| The slow set's classes S2, S4 and S5, with PostgreSQL 18 | 257 of 427, and none of those that judge a time | 254 gave their expected verdicts. The other three are below |

| reproduction | what happened |
|---|---|
| `rows_of_the_largest_size_go_through_their_whole_life` | A scan of rows of 64 MiB got 40001, with eight reproductions on eight busy cores. It held in two later runs of 145cb2cc by itself. It is not marked, and the failure was not traced |
| `stores_catch_up_while_long_rows_outrun_their_replay`, `the_simulators_cluster_recovers_in_time` | They are marked, and held. Their marks stay, since one run proves little |

Three earlier starts of the mutants gave no result. One was built while its source changed, one had the wrong toolchain, and one was still building when the code was frozen.
