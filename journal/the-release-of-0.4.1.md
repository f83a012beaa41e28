# The release of 0.4.1

The full checks ran on 1140c650, side by side on one machine of 32 cores. [More fixes followed](#after-the-later-fixes), and only some checks were repeated. `make test` passed its 74 parts, and so did `make demo` and the drill from 0.4.0.
The suite's run before that had failed for [one fresh seed](bugs/a-damaged-log-was-trimmed.md).

## The recorder

Each course had eight cores to itself, and kept them 83 to 95% busy. **None lost, doubled or half applied a commit.**

| `check …` | seed | faults | operations | broken |
|---|--:|--:|--:|---|
| `--seconds 700` | 584333636 | 71 | 703,265 | B6: 4 reads, up to 2.03 s |
| `gaps` | 298156092 | 52 | 395,469 | B6: 1 read, of 2.00 s |
| `outages` | 845183268 | 6 | 327,742 | none |
| `copies` | 447820150 | 30 | 181,561 | B6: 10 reads, up to 2.22 s. D6, D7: 3 gaps, up to 1.89 s |
| `damage` | 672293189 | 19 | 279,730 | B6: 1 read, of 2.02 s |
| `scale` | 828130171 | 38 | 200,275 | D37: [a row was skipped](bugs/skip-locked-passed-a-row-during-a-scale.md) |
| `zones` | 389899735 | 9 | 354,441 | B6: 16 reads, up to 2.09 s |
| `spares` | 505773646 | 17 | 144,629 | none |
| `large` | 502021648 | 0 | 206,934 | none |
| `links` | 682076584 | 16 | 157,470 | B6: 29 reads, up to 2.15 s. D8: a gap of 1.59 s |
| `blackouts` | 614341793 | 10 | 234,834 | none |
| `wide` | 931909818 | 3 | 167,384 | none |
| `--model --seconds 200` | 77102 | | 280,254 | D23: 1 of 37,987 |

[The late reads](bugs/a-read-left-no-time-for-its-error.md) and [the gaps](bugs/gaps-on-busy-machines.md) were looked into later.

**The breach of D23 was the judge's mistake.** A serializable writer was told 40003 and committed afterwards, as the 20,408th commit. The judge compared its `total` only with the snapshots before the client's answer, 20,376 to 20,390, and so had none for the moment of the commit.
It now compares the total with the rows just before the commit, as it does every other read, and the same record passes. Two new planted breaches, a stale total with and without a 40003, are caught.
They were missed at first, since they had picked a table that did not change.

## The slow set, with PostgreSQL 18

458 of 464 gave their expected verdicts. Those that judge a time ran two at once. The others ran nine at once on eight cores, at a load average of about 100.

| reproduction | what happened |
|---|---|
| `a_commit_that_a_reader_has_seen_is_kept_or_missed`, `a_migration_in_one_query_gets_its_turn_at_read_committed`, `commits_go_around_a_leaders_machine_that_loses_packets` | They are marked, depend on a race, and held |
| `a_crowd_does_not_cost_a_slow_checker_its_keys` | It spent its 900 s on Cargo's build |
| `an_import_under_faults_ends_equal_or_refuses` | It had just begun a further import when its 900 s ended |
| `ten_large_transactions_commit_while_checkers_are_killed_and_scaled` | The tenth timed out waiting for storage. It had held on e411ae9c that day. Starvation is likely, and not proved |

## The simulator

Of 20,000 fresh seeds from 386985293, 19,992 passed. The other eight were those under way while the process was suspended for eight minutes, and passed their limit of 300 s. Each passes when it is replayed.

## Mutants

At 1,500 seeds each, 512 of 528 were caught. Thirteen survived, and for three the hunt stopped at a seed that failed without the mutant too. [Tests now catch all sixteen](the-mutants-that-survived-0.4.1.md).

## After the later fixes

[Three more testers](a-fifth-record-after-0.4.0.md) and seven testers of the fixes followed. The recorder ran again on dc377ad9, on eight cores of its own. The last commit differs from that by [an undone fix](the-fix-of-waiting-joins-that-was-undone.md), and by an upgrade that moves no rows.

| `check …` | seed | faults | operations | broken |
|---|--:|--:|--:|---|
| `--seconds 200` | 719462736 | 17 | 291,480 | B6: 1 read of 77,029 was answered after 2.00 s, at a machine that was losing packets. It was not traced |
| `scale` | 929800392 | 40 | 231,127 | none |
| `links` | 810799396 | 17 | 181,235 | none |
| `--model --seconds 120` | 455648008 | | 176,266 | none |

**The other courses, the whole slow set, the 20,000 seeds and the run of all mutants were not repeated.** The compiler's profile is still that of 1140c650. [The suite's failed runs](failed-runs-after-0.4.0.md#7fb1b125) are listed with the earlier ones.
