# Testing 0.5.1

Each tester had the code, the promises and the known bugs, and none of the developers' logs. A *wave* is the testers who worked at the same time.

## The first wave, on 0.5.0

Three testers worked for about 45 minutes each, on cores that they shared with five developers' builds.

| tester of | S1 | S3 | S2 | S4 | S5 | what they found |
|---|--:|--:|--:|--:|--:|---|
| Faults, with a record | 0 | 0 | 2 | 0 | 0 | [A slot had two consumers, or was dropped while in use](bugs/a-slot-had-two-consumers.md) |
| The operator's tools | 0 | 0 | 0 | 3 | 3 | [A fractional cost](bugs/a-fractional-cost-spoilt-every-dump.md), [`demote` and `promote` with full disks](bugs/a-switch-stopped-the-primary-in-vain.md), [an upgrade's lease](bugs/the-gateways-reclaimed-an-upgrades-work.md), [a follower's certificates](bugs/a-follower-dropped-its-working-certificates.md), and an import of an index whose function calls another |
| Transactions and connectors | 2 | 0 | 2 | 0 | 1 | Parameters that kept an old type or a dead oid, a lookup that did not count its view as read, a routine's stale catalog, and 0A000 behind a new column |

### The recorded runs

None lost a commit or gave a wrong answer. `--slowness` stretches the limits of time, for shared cores.

| course | seed | seconds | verdict |
|---|--:|--:|---|
| `spares`, `zones` with the model | 9102, 9121 | 120, 150 | Held |
| Loads of 640,000 rows through files beside a slot, with 24 faults | 3 | 170 | Held, on cores of its own |
| Kills, freezes and old disks of stores | 1 | 60 | Held |
| `gaps` | 9106 | 180 | On cores of its own. Reads at one gateway took up to 22.8 s while the wide `DELETE` never ended. Commits stopped for 1.79 s after a router's kill, and a store took 43 s to catch up |
| `damage` | 9101 | 200 | Reads took up to 18.8 s, and four had no answer. The wide `DELETE` never ended |
| `outages` | 9104 | 150 | Reads took 13.7 s or more, and commits stopped for 3 s |
| `large` | 9105 | 100 | Two lone statements got 40001 |
| A crowd at hot rows | 9130 | 110 | 22 writes had no answer after 45 s, and reads took 2.18 s |
| `faults`, with wall clocks that jump by up to 55 hours | 9120 | 100 | 13 late reads |
| `links`, and overlapping blackouts, with the model | 9103, 9110 | 100, 130 | Each reported one wrong answer, which is the judge's mistake. At READ COMMITTED an `UPDATE` changed no row while a rival deleted that row and put another at its key, as in PostgreSQL. The judge sees only that the key always had a row |
| Rolling restarts beside about 20 old snapshots | 2 | 160 | Right answers, but `restart` had reached only process 7 of 25 after 180 s, on cores of its own |
| `tiers` | 9122 | 130 | No verdict. The tester ended it while an emptied store of 25 MB and 2,700 ranges was still copying after 3 minutes. Alone, the same took 19 s |

Four more runs did not start, through the tester's own mistakes. The late answers have not been traced. Those beside the wide `DELETE` look like the known stall, and for the others a busy machine is only a guess.

### Seen, and not traced

- Two paused backups got "snapshot too old" after a rolling restart. A panic in `foreign.rs` had a line number that fits 0.4.0. A few imports and upgrades of the stories' odder schemas failed or differed.
- An import dropped a superuser's explicit grants, and did not name the role.
- The recall of a sequence's blocks by `setval` seems to trust wall clocks to within 60 s.
- A caught error of DDL was not serialized, and `test_decoding` prints a domain's base type.

## The second wave, on the fixes

Four new testers each read a group of fixes, and had up to half an hour to break it on real processes.

| fixes of | S1 | S3 | S2 | S4 | S5 | caused by the fixes | still open |
|---|--:|--:|--:|--:|--:|--:|--:|
| Slots, backups and holes | 2 | 3 | 1 | 0 | 0 | 1 | 0 |
| Snapshots, shortcuts and stored expressions | 0 | 0 | 3 | 0 | 0 | 1 | 3, two of them in part |
| Prepared statements and migrations | 2 | 0 | 1 | 0 | 5 | 5 | 4 |
| Long turns and overload | 0 | 0 | 0 | 1 | 0 | 1 | 0 |

So the finds have not fallen, and eight of the eighteen came with a fix. Two of those eight are open, both S5: a deferred trigger that asks the catalog can get a needless 40001, and a cancelled check can outlast its table's writers.

**No tester has seen** the mending of those finds, the fix for dead gateways and pollers, the locking cursor, or the catching up of stores.

**What held.** A rolling upgrade from 0.5.0 during a sale: 15,225 commits, none lost, and no failed request. Five cold starts, two of them during `scale`. 576 races of `DETACH` and `DROP` with writers. Two loads with cancels or faults lost no update, and their pollers skipped no id.

**Seen, and not traced.** After `scale`, killing stores one by one gave young snapshots a timeout in one run of four, on 0.5.0 too. An enum's label that was renamed beside `ALTER TABLE` was once stored for another. One load with cancels and faults hung for ten minutes, probably in the tester's own cancel at a paused gateway.

### Second readings of changed tests

| test | verdict |
|---|---|
| `silent_replicas_stay_in_their_range…` | Less strict at first. It was mended, and a second reader found it stricter |
| `databases_share_nothing_but_roles`, storage's `Busy`, the wiretaps and the limiter's parking | As strict |
| The spelling of a pipeline's ids | As exact, and it gives up one round trip, since ids are no longer drawn ahead |
| `an_old_snapshot_outlasts_an_overload` | Its reads cost twice as much. That is a change of a fault test's workload, though to a harder one |
| `a_barrier_view_picks_its_rows…`, which now expects PostgreSQL's answer, and the pledge of version 11 in `an_upgrade_waits_for_every_machines_pledge.py` | Nobody has read these yet |

### Checks that are owed

Of some 75 new mutants, about half have never been planted, and three that survived or were unclear have not been planted again since their tests were strengthened. Several fixes were merged before all their tests had run, because seven developers queued for three builds on 24 cores. The first full run of the suite was stopped in its build for the same reason.

## Beside the work on speed

Four testers had 15 to 30 minutes each.

| tester of | S1 | S3 | S2 | S4 | S5 | caused by fixes since 0.5.0 | still open |
|---|--:|--:|--:|--:|--:|--:|--:|
| The fixes that no tester had seen | 2 | 0 | 3 | 1 | 4 | 3 | 2 |
| The gateway's hot parts, with 330,000 recorded reads under faults | 0 | 0 | 0 | 1 | 0 | 0, but hot parts had widened it | 0 |
| Storage's cache and files, and loads | 0 | 0 | 0 | 0 | 1 | 1 | 0 |
| The SQL fixes that followed | 1 | 0 | 0 | 0 | 2 | 0 | 2 |

The changes for speed gave no wrong answer. All three S1 finds are about a parameter's type across `ALTER COLUMN … TYPE`, and each was in a case that the fix before it had left out.

**No tester has seen** the rule for full ranges, the last fix of prepared writes, placement's rules for disks and loads, the limit on open files, or the files without a dictionary.

**Seen, and not traced.** A store of 32 MB once took 774 MB beside a full disk and a move. "Cannot save a snapshot: corrupt" repeated for a minute, with no repair until a restart. `generate` took 54 s on a busy machine where 0.5.0 took 25, perhaps for its lower priority.
A commit gets 40001 if it created an `ON COMMIT DROP` table and a rival replaces its deferred trigger's function. A Parse behind a queued `ALTER TABLE` gets 40P01 after `LOCK … ACCESS SHARE`. An import never began to follow a source that kept truncating.

A second reader went through the changed tests.

| test | verdict |
|---|---|
| Two reproductions that had become stories | The stories left out three of their cases. Both are back, and hold |
| The audit's time limit in `history.steps` | It had been raised from 400 to 600 s. It is back, and the audit over 3 TB took 212 |
| The simulator's caches | Half of the seeds now follow only parts, so whole tables get half of their former runs. The older mutants of the cache have not been planted again |
| Swaps of unique values in a published table | Exact, and as in PostgreSQL. But a statement that 0.5.0's manual allowed now fails, and the changelog has the step |
| `gibberish` | It misses the Parse that waits |

## What the fixes cost

A commit with its ten reads takes 18% more processor time than on 0.5.0, and the rate is 12% lower. That is `peak` for 20 s on a fresh cluster, with 1,024 clients of an ordinary role and no cache in the gateways, on an idle machine of 32 cores. The two builds of `make build` took turns, and every audit was clean.

| run | 3c6d0995: commits/s | µs a commit | 938c0939: commits/s | µs a commit |
|---|--:|--:|--:|--:|
| 1 | 18,277 | 935 | 15,848 | 1,127 |
| 2 | 18,229 | 932 | 16,209 | 1,101 |
| 3 | 18,108 | 955 | 14,837 | 1,183 |
| 4 | 17,774 | 957 | 16,247 | 1,084 |

In the third run of 938c0939 the host withheld 15 s of processor time, against 1 to 2 s in the others.
[That turned out to be the stale profile](a-stale-profile-cost-a-fifth.md). At the time, one suspect was the recorded profile, which was still 0.5.0's. Others were the timing of turns, the warming of stores, and the new accounts of reads and permits.

With the fresh profile, the same comparison of 860b3959 could tell nothing, because the host withheld 159 to 222 s in five of its six runs. A commit took 1,577, 1,445 and 1,629 µs, against 0.5.0's 1,577, 1,552 and 1,018. The last was the only calm run.
A second try, of 1678e932 on a calm host, gave 1,027, 1,003 and 984 µs against 937, 947 and 945. **So a commit on one machine still costs 6% more than on 0.5.0,** and the rate is 17,013 against 18,138. That is not traced.
On 32 machines the gateways cost the same on both builds, and [storage six tenths](storage-on-real-machines.md#beside-050).

## Runs of the full suite

| commit | outcome |
|---|---|
| 133f856b | Stopped by hand after 21 minutes, still in its build, which held up the developers' last tests |
| 5e3925f2 | Four parts failed. `compare-rights` found [a sequence's right checked too late](bugs/another-sessions-temporary-sequence-could-be-moved.md). Scene 79 met [an endless wait](bugs/a-concurrent-change-waited-for-its-own-waiters.md). A new line of a test [hung on an old bug](bugs/a-forced-drop-waits-for-a-change-of-schema.md), and that part was ended by hand. `loads` 1405615693 met [a store's slow catching up](bugs/a-store-caught-up-one-bucket-at-a-time.md) |
| b85dee72 | All 89 parts passed. Its binary ran `demo`, and `bench peak` at 2,000 commits a second, with clean audits. The 58 reproductions of losses, wrong answers and holes that had been reported on 0.5.0 all held, unchanged, on the build before it |
| b0c1e72d | One part of 89 failed: the test of a subscriber still expected a swap of unique values to be published. It took 39 minutes on 24 cores, beside four developers' builds |
| 860b3959 | All 89 parts passed |
| 3f6081ab | One part failed, since a new mutant quoted a constant and not a line of a function. Its binary passed the rolling upgrade from 0.5.0, with 15,207 commits and no failed request |

All but the first and b0c1e72d had all 32 cores. They used a copy of RocksDB and of the old releases that had been built beforehand. The first build of this work also ran on all 32 for about a minute, by mistake.
