# Failed runs of the suite after 0.4.0

## e9aece63

72 of 74 parts passed.

- `with_one_machine_gone_and_another_restarted_an_operator_restores_the_quorum` looked for 40001 in psql's output. The first superuser's login now fails without its catalog, as it should, and psql prints no code for a login.
  The test now looks for that error's text. No second reader has checked that change yet.
- `privileges/revokes_in_open_transactions::a_view_that_is_dropped_or_narrowed_gives_no_more_rights` held while it was marked, and did so in four more runs. The likely reason is that a view which is written through is now guarded like a table. That was not traced, and the test tries only writes.

## 0d2dae44

70 of 74 parts passed. All four failures came with the changes to groups and placement, which had been merged before the suite had run on them.

- `what_a_leaver_helped_to_commit_survives_one_lost_disk` never ended, and was killed after 13 minutes. It took a voter that had been silent for 400 ms to be dead.
- `a_zone_that_comes_back_gets_every_role_again_and_no_range_is_copied` copied 10.8 GB.
- A fresh seed of the simulator never became ready, with ranges still being copied.
- Two reproductions in `cluster` held while they were marked.

## Single tests

- `transactions/a_session_that_is_told_57p01_has_committed_nothing.py` once spun for good: psycopg reported a lost connection, and did not call it closed. Its loop now ends on either, as the tester who traced it proposed.
- `scripts/upgrade-drill` from 0.4.0 to 0d2dae44 failed once with 24,320 timeouts and no loss, on four cores that a build shared. Four later runs passed. Starvation was not proved.

## 8deaf0bf

72 of 74 parts passed.

- `no_released_type_has_changed_without_a_new_version`: a routine's new field was not its last.
- `a_crowd_waits_in_its_gateway_for_a_checker_that_is_behind`: [a real bug](bugs/a-busy-checker-skipped-its-report.md).

## e304e7df

73 of 74 parts passed. The failure was that of the crowd again, whose fix came later.

## d07f1711

Nothing failed: the suite from a clean clone, `make demo`, `scripts/upgrade-drill` from 0.4.0, 400 fresh seeds from 2496403303, and the 31 slow reproductions among the worst bugs and in `backup`. The rest of the slow set and the whole list of mutants were not run.

## c44fdc89

73 of 74 parts passed. `backup/a_promotion_that_cannot_succeed_leaves_the_primary_open.py` could not tell. It deletes the first path that is new since its standby was killed. That kill came before the first segment, so the path was the segments' folder, which it cannot unlink. The test was wrong, and now takes the first new file.

## Before 2b9cfc19

The simulator's test `seeds` reached our own limit of 500 s, on four cores that other runs shared, with no seed failed. The suite runs it whole.

## a4888201

Three of the 65 tests with real clusters failed, on 14 cores that five builds shared, at a load average of 470. Two sales got 40003, and the fault test had a read of 2.67 s beside 272 stalls of the machine that it had measured itself.
All three passed on 4dea7a59, with 26 cores and a load under 100. That points to starvation, and does not prove it for the sales. The run was stopped before its other parts ended.

## 4dea7a59

73 of 74 parts passed. Two reproductions could not tell.

- `backup/a_demote_that_was_undone_does_not_report_success.py` counted on its first insert coming before the seal. If it came after, `demote` rightly ended before the undo, and `promote` was rightly refused. A delay of half a second showed that at once. It now commits a row first, holds with that delay, and still shows its bug on 0.4.0.
- `operate/status_warns_before_a_certificate_expires.py` needed a newer `openssl` than the system's. It now signs a request.

## Others on the same day

- 2f909192 and 80a64b20 merged without a conflict and did not compile together, until 99e26db7.
- `check blackouts --model`, seed 125855069, on a4888201, was cut off by its tester. It had 58 s without commits in a blackout during `scale`. The machines' logs are empty for 35 s of that, which would fit the recorder copying their disks. Not traced.
- Two more of that tester's runs had reads that failed after 2.007 and 2.04 s, on saturated cores.
- The tester of leads withdrew a reproduction of L20, a `DELETE` of long keys, since it held on idle cores. I had copied it meanwhile, and took it out again.

## 2b2d79ac

All 74 parts passed.

## The folders `access`, `feed` and `import` on 104afe71

Both sets were run four at a time on two cores, beside builds, at a load of about 120. Of 344, seven in `feed` failed.

- `a_stream_goes_on_after_a_machine_with_much_storage_is_lost` found no simulator beside the copied binary.
- Three timed out waiting for a journal: `every_kind_of_object_works_in_a_restored_cluster_and_a_standby`, `a_continuous_backup_passes_an_epoch_larger_than_its_memory` and `a_stream_passes_a_transaction_with_more_keys_than_its_memory_holds`.
- `a_huge_update_passes_unique_values_on_beside_test_decoding` timed out waiting for storage, and `a_huge_load_is_sent_by_a_gateway_without_room_on_disk` reached the stream's timeout.
- `a_huge_load_is_sent_to_test_decoding_through_kills` got 40001 for its count of the table.

None got wrong rows. One at a time, on the same cores and a build of half an hour later, all seven held. That points to the load, but the six were not traced further.

## A part of the slow set, on 58451607

I stopped it after 222 of the 309 tests that judge no time and take no gigabytes. 217 held.

- Three tests were of fixes that the binary lacked: I had taken the tests from a later commit.
- The large cluster's console was asked within the two seconds that it is allowed. That test was wrong, and a second reader has checked its replacement.
- `checkouts/a_crowd_does_not_cost_a_slow_checker_its_keys.py` ran no test, since it asked only for ignored ones and its own no longer was.

## 637ade83 and a1e830b7

On the first, 73 of 74 parts passed. A fresh seed found [a store that never caught up](bugs/a-laggard-hovered-for-good.md). The second passed all 74, with other fresh seeds and before that fix.

## More of the slow set, on 988d7a0a

- `backup/no_request_for_a_transaction_id_fails_during_a_rolling_upgrade.py` was of a fix that the binary lacked. It held with that.
- `cluster/the_simulators_cluster_recovers_in_time.py` fails by seed 243 of `loads`, one of K18's. It is marked again.
- `cluster/stores_catch_up_while_long_rows_outrun_their_replay.py` failed too, and is marked again. Of 500 such seeds 2 fail, 75 and 182, where an older build fails 24 of 221. Neither was traced.
- `make mutants` did not build. Some mutants now need the tests of real clusters, which include files of `deploy`, and its copy lacked those.

The other 96 of those 99 held. So did 55 tests that judge a time, on 637ade83 with eight cores of their own. Most of those that take gigabytes were not run.

## Seeds, mutants and the drill, on ac24c49c

- 2,000 fresh seeds from 3100315421 passed. One of another 1,100 failed, `storm` 2042126506, which 5340a6d1 fixes.
- Of 501 mutants, 416 were caught before I stopped the run for lack of time. **Two survived their tests:** "a filling does not require the entries that it loads" and "a journal does not compare a tail's digest". Neither was traced. The rest have no verdict.
- `scripts/upgrade-drill` passed from 0.4.0, with a build of 988d7a0a.

## 7fb1b125

73 of 74 parts passed. `the_backup_of_every_release_is_restored` ran all scripts in one session, and the new script of 0.4.1 ends in another database, so the first check found no tables.
I had committed that recording without running the test that reads it. The checks now begin with a new connection, on both sides of the comparison.

My first repair, b0ff4fa2, reconnected before every script, and failed the same test at 0.3-95cb781. One check lists `pg_publication_tables` with no `ORDER BY`, and its rows came in another order.
By reading, each thread of a gateway has its own block of oids, so two sessions' objects need not be numbered in the order of their creation. The scripts share one session again.
I also gave that check an `ORDER BY`, which failed `the_killed_directory_of_every_release_opens_in_place` on 6a697be0: its recorded answers include that check's. That is undone.

## 9b74e0ae

74 of 75 parts passed. The new `a_left_join_that_waited_returns_no_row_that_its_condition_had_rejected` got 53200 at its limit of 1 MB. That test was wrong: once the gateway has read the table before, the query needs more than that
with no rival at all, in 24 runs of 25, on the older binary too. At 1,200 and 1,500 kB all 25 runs gave the bug before the fix, and all 50 held with it. The test now uses 1,500 kB, at which the join still spills.

`damage::the_last_replica_answers_for_its_sound_blocks_through_restarts` once got "no reply", in a mutant's build at a load of about 100. It then passed 286 times alone, and 120 times with 40 copies on two cores. **Its cause is not known.**

## dc377ad9

74 of 75 parts passed. In `runtime/network`, a switch's address was in use, and two tests that count panics failed with it. Each machine of those tests drew one of 65,000 addresses at random, for one fixed port, so by reading two had drawn the same. They are now counted.
