# Figures on one machine, on the way to 0.5

These are of 9a77c190 from `make build`, on 28 cores of a shared machine. **Simulations and builds ran on 20 of those cores meanwhile,** which we learned afterwards. So the counts can be trusted more than the times.

| measure | figure | aim |
|---|---|---|
| Round trips across a slow network | A checkout 4.3, a call 3.4, a hold 3.4, a lone update 3.3 and a read 2.0 | 4.5, 3.5, 3.4, 3.5 and 2.1 |
| The writes' p99 in the scale model, three runs | 89, 82 and 83 ms | 80 |
| µs for a commit and its reads, in turns with da644a2b | 860, 781 and 842, against 910, 725 and 778 | Two thirds of da644a2b's |

## The spellings

These are multiples of PostgreSQL 18 across 3 ms. Those of 4b4d3a08 are two runs with 480 clients on 32 idle cores. Those of 9a77c190 are single runs, the second on eight cores beside the test suite.

| spelling | 4b4d3a08, 48 clients | 480 | 9a77c190, 48 clients | 480 | again, 48 | 480 |
|---|--:|--:|--:|--:|--:|--:|
| `statement` | 3.2 | 33 and 29 | 3.6 | 34 | | |
| `soldout` | 2.1 | 22 and 22 | 2.4 | 30 | | |
| `serial` | 0.47 | 4.1 and 4.3 | 0.72 | 5.8, with a p99 of 150 ms | 0.61 | 6.7, with 95 ms |
| `pipeline` | 0.4 | 0.06 and 0.05 | 0.32 | 1.4 | 0.17 | 2.4 |
| `together` | 0.65 | 0.82 and 0.82 | 0.64 | 0.93 | 0.50 | 1.4 |
| `locked` | 1.0 | 1.26 and 1.17 | 1.1 | 1.2 | 0.95 | 1.2 |
| `ordered` | | | | | 0.33 | 3.8 |

With 480 clients `pipeline` made 910 and 1,073 sales a second in those runs, and about 2,700 in two others without PostgreSQL. We have not traced the difference.

## Changed tests that had a second reader

The oracle's check of an append's basis now also accepts a cut that a replica has called committed, and requires it on the disks. That is as strict. The head starts' tests now force their scene, which is stricter.
The test of groups may now run up to 24 seeds to reach its count of shared commits, where it ran four. Each seed is still checked, but its claim about how often groups form is weaker.
