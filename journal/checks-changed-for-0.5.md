# Checks that were changed for 0.5

A test that is changed along with the code may hide the bug that it was meant to find. So a second reader, who had written none of them, read every change to an existing
test, check or mutant since 0.4.1. **Four were weaker than before, and have been made strict again.** The reader was a model, so these verdicts are model-labelled.
They come from reading the diffs. A further reading covers [the later changes](#later-changes) and [a tenth of the reproductions that became stories](#the-reproductions-that-became-stories).

## Weaker, and restored

| check | what was lost | now |
|---|---|---|
| The simulator's oracle of locks and grants | It excused the new mark of `FOR SHARE` by its operation. The touch of a shared update has the same one, so that too could rest on a mere read, or pass a `FOR SHARE` | A touch counts as a mark only if its client did not write that key |
| The checker's assertion that generations rise | It became a warning, which is right across two histories. But then no scenario with one history noticed a fall | The checker counts such topologies, and those scenarios demand none |
| The router's stories of machines that are put back | They run at the newest version, so nine left version 9 unnoticed. A cluster has that version's rules until `upgrade` | They run at both |
| The mutant "a start of the whole cluster waits for no store" | It followed a rename, and so took away every witness. A test of gateways alone would have caught it | It takes away only the nodes with data |

## Replaced, since the old one could not stand

| test | was the old one wrong? | as strict? |
|---|---|---|
| `a_primary_that_is_cut_off_from_its_backup…` | Yes. It wanted `promote` to succeed beside a primary that it cannot hear, and that primary to stop. See [the proof](fencing-an-old-primary.md) | Yes. The old check stays if `promote` succeeds, and a refusal has three of its own |
| `an_old_primary_that_was_long_cut_off…` | Yes, likewise | Yes. The primary returns in the same state, and the refusal is a new demand |
| `a_right_that_0_4_0_left_to_a_former_owner…` | Yes. That right is stored like any grant, and another test wants it listed | It promises less, since the operator revokes the right. It demands the refusal, the exact list and 42501 |
| `a_caught_shift_of_keys…` | It held on PostgreSQL, by the order of its heap. Without that order it contradicts another test | It has one exact answer for four cases. That was already the product's answer, so no bug was fixed |
| The `unnest` case of `a_changed_row_gets_no_new_partner_from_a_subquery` | It held on PostgreSQL, which returns a stale value that loses an update if it is stored | It has one exact value, which differs from PostgreSQL's on purpose |
| `a_child_that_has_not_waited…` in `lock_marks.rs` | Yes. It allowed a commit that it should not have | Stricter |
| Nine mutants of the old recheck | The code that they quoted is gone | Their tests remain, and the new rules have their own mutants |

## As strict, or stricter

| change | why |
|---|---|
| `--primary-is-down` in two tests of a promotion | Their primary is killed, or cannot write an answer. Checks and limits are the same |
| `--rights-reviewed` in four tests of `upgrade` | The review has its own test |
| `a_machine_that_returns_with_a_lost_history_does_not_panic` stops the laggard's clock | Otherwise the new rule prevents the fork that it needs. Both checks are the same |
| The exact listing of `pg_locks` in `roles.rs` | It has two more rows, and is still exact |
| `second-history`: fewer cuts get through in one kind, and a fifth of the seeds have version 9 | The same alarm is demanded on less proof |
| The simulator drops an order to stop that is in flight when its process is killed | A real connection ends with its process |
| A topology's version in the oracle may jump to its era's first | It is still one exact number |
| The operator of `out-of-touch` | Only that new scenario has one |
| `verify_rechecks`, the sizes of a staged load, and two variants less in `first_errors.story` | They only add demands |
| The mock's atomic conditional write, and tests that drop `AWS_*` | No check changes |
| The other mutants whose quotes changed | Each plants the same bug |
| `scripts/upgrade-drill.patch` is gone | The drill now has a real older version |

## What nobody had listed

Of these changes, only the router's stories above were weaker. The simulator's workload now marks `FOR SHARE` as SQL does, so it takes a plain shared lock only at READ COMMITTED.

One older weakness remains. `a_former_owner_of_0_4_0_loses_her_columns_by_the_upgrade` checks nothing while the changelog mentions the leftover right.
The test of the review covers that case.

## Later changes

Another language model, which had written none of them, read these diffs. Its verdicts are model-labelled too. It ran none of these tests, and planted no mutant.

### Less is checked

These follow from [giving up version 8](giving-up-version-8.md), and have not been restored.

| check | what is lost | what remains |
|---|---|---|
| `no_request_for_a_transaction_id_fails_during_a_rolling_upgrade` begins at 0.4.1 | It no longer shows its first bug, which needed a planned stop at version 8 | The same demands, in an upgrade that really rolls. A killed checker has its own test |
| `a_domains_unvalidated_check_stays_so_under_0_4_0` is deleted | It went back to 0.4.0, which is no longer possible | `cluster/upgrades` demands a format that shuts 0.4.0 out |
| `an_ordinary_cluster_is_upgraded_with_no_flag_and_no_mark` | The dump may now have marks before `upgrade`, also when it comes from 0.4.1 | Any mark afterwards fails it |
| `session/tests/upgrades.rs` makes old objects by a mark | No version rises in it. In the test of what is printed, two `RETURN` bodies became quoted ones, and two views are wrapped in subqueries | The same answers. The real 0.4.0 makes such objects only in the slow set |
| `a_standard_body_from_before_the_upgrade_keeps_its_meaning` uses the real 0.4.0 | It is in the slow set, so `make test` no longer runs it | The same checks |

### As strict, or stricter

| change | why |
|---|---|
| Three tests of a standby, and `an_upgrade_that_fails…`, begin at 0.4.1 | Only the version's number changes in their checks. Delays and limits are the same |
| 0.4.0 itself begins the backup in `a_backup_notices_a_copy…`, and prints the old checks in `an_upgrade_renews…` | The checks are the same, and the old state is the real one |
| The review of rights expects version 9 of a directory of 0.4.0 | It is still one exact number, which a refusal must leave alone |
| The journal's stories match slices with digests, and one of placement no longer sets version 9 | Their assertions are the same |
| Eight mutants follow new text | Each plants the same bug |
| The four restorations above | They only add demands |
| `second-history` ignores the cuts of the timeline that was newest at the fault | Those belong to the first history, since a second one draws another nonce. The seed that was wrongly accused is now in the test |
| `out-of-touch` has three more cases, and 60 seeds for 40 | A seed may draw another case than before, but each old case is expected as often |
| Nobody listed it: the mutant "a MERGE that turns to deleting does not lock the key" is gone, and another names a new story | That lock was needless and is deleted. Its story remains |

## The reproductions that became stories

The same model compared 52 of the 521 with their stories. It drew them by Python's `random.Random(20270110).sample`, from the sorted paths of the deleted files that have a story.
**All 52 have the same statements, sessions, roles and order, and demand every answer that the file did.** Many demand more. No variant or exemption excuses an answer that the file forbade.
Only polls of `pg_locks` and queries for a process id are left out. Timeouts of 10 or 20 s became 30 s, and none of them was the check.

**Two of the 52 had lost their configuration, which is now restored.** They are `a_row_that_does_not_match_is_not_locked` and `a_child_finds_a_parent_whose_partition_has_made_its_index_a_primary_key`.
Their files chose PostgreSQL's READ COMMITTED. The stories hold with either meaning, so they are exempt from neither, and the real cluster ran them with the default.
The simulator has PostgreSQL's meaning only without the fast paths, or with prepared statements, an ordinary role and tiny sizes. A search of all 521 found 24 such stories.

So `make test` now runs the stories on a real cluster with each meaning. All 641 of that time passed the new run at the first try, in 398 s summed over four clusters, at optimization level 1 on a busy machine.
An exemption for the 24 would have cost no time, but would have ended their runs with the default.

The other 469 reproductions were not compared, and neither were the scripts.
