# A second history went unnoticed

## How it showed

- A cluster was started from images of its disks, of which storage's were later. It called itself healthy and showed parts of transactions. One later machine was enough for replicas to differ for good.
- A majority of the sequencer forgot its last cuts. Commits that were acknowledged *afterwards* were lost too, and `verify` agreed.
- A majority of a journal forgot its last entries. A store that then caught up missed commits, and applied others twice.

## Cause

A group that has forgotten uses its epochs or its indexes again, and everybody knew their place by those numbers alone. Storage passed over the new commits of epochs that it had applied.
A replay found a journal's new entries under old cuts.

## Fix

Cuts have names that no other history shares, and every node shows the newest that it has seen. A sequencer that lacks one, or a journal that lacks a covered entry, stops the cluster,
and `status` says why. [The design](../a-second-history.md) has the rules, the argument and what is left.

## Tests

The simulator's scenario `second-history`, with its mutants. In every other scenario an alarm fails the seed. In `tests/bugs/cluster`:

- `a_cluster_from_images_of_different_moments_does_not_call_itself_healthy.py`
- `storage_that_is_newer_than_the_sequencer_is_not_called_healthy.py`
- `a_sequencer_that_has_forgotten_its_last_cuts_loses_no_later_commit.py`
- `a_journal_that_has_forgotten_its_last_entries_gives_no_second_history.py`
- `a_cluster_that_has_forgotten_commits_says_so_and_can_go_on.py`, which follows the runbook
- `a_shard_that_loses_both_routers_during_an_election_gets_new_ones.py`

`a_machine_that_is_put_back_to_a_time_when_a_peer_was_away_loses_no_commit.py` now holds, because it leaves the checker and the gateway of that machine with their memory.
`three_faults_that_leave_no_witness_lose_no_commit.py` takes those too, and still shows the loss.

## Cost

About 20 bytes in each cut, 15 in each batch and each router's report, and 10 in each read. Storage writes one more small record with each epoch.

## A second reading

The fix was read again and tried on real processes, under a sale whose orders and counters must agree. Machines were put back to images of up to three moments,
taken running or stopped, and some were started late.

| found | cause | outcome |
|---|---|---|
| All machines with data went back, and those of gateways, routers and checkers did not. The cluster was healthy, `verify` passed, and no write committed | Their topology files had a version that the sequencer used again. A later difference would also have been applied to the wrong topology | Fixed. A topology names its timeline, and each supervisor shows the one from its disk. `a_machine_with_a_topology_of_a_lost_history_is_named.py` |
| A machine learned a topology of the lost history from a peer, and deleted stores that the images needed | A supervisor believed the highest version that it heard of | Fixed. It deletes only once the leader has confirmed the topology. `a_topology_of_a_lost_history_erases_no_store.py` |
| Later journals had their lost entries committed after a cold start, with no alarm | A generation is an epoch, so two starts from one image can draw the same: 3 of 10 did once, and under load it took 22 starts. The totals agreed in that run, but nothing kept the entries' order | Covered by the first fix, since a journal's machine has the lost topology. When the generation was repeated again, the cluster stopped. It has no test, as that needs minutes of luck |
| Two of three machines go back to before their last start. All three stay *rejoining*, as on e0bd83f0 | Two speak for nobody, and the third waits for them | [`status` says so](two-stops-that-status-did-not-explain.md). `two_old_images_beside_a_whole_machine_recover_or_say_why_not.py` |
| All of a range's storage is older than the journals' start. It stays *catching up* | Nobody notices that all three have the same gap | Likewise. `storage_that_is_older_than_the_journals_start_says_so.py` |
| After the three faults, the dead machine returns. The alarm is right, but its sequencer stops by an assertion in `History::push` | Raft takes its log for the leader's | [Fixed](a-returning-sequencer-panicked.md) |

The simulator has no supervisor, so the two fixes have no mutant. A supervisor that stops between a node's leaving and the leader's answer leaves that node's directory behind.

What held, with no part of a transaction seen, and no later commit lost by a cluster that went on:

- **The alarm came** for earlier journals, an earlier journal and storage, three different moments, journals that were 45 s later and started late, and a later store that returned after it had been replaced.
  Most of these had two shards. After a journal's loss and a cold start reads failed too, so `pg_dump` would not have helped.
- **No alarm was needed** for one old machine of three, or for two whose images were taken since their last start. Nothing was lost.
  Journals that were 3 s later than all else gave the earlier moment, whole and with no alarm, as the design says.
- **No false alarm** came from 28 rounds of kills and pauses, 8 losses of all power, a lost pair of routers during an election (30 s until they were replaced), `scale` of journals, routers, storage and the sequencer,
  `restart`, `force-rejoin`, `restore`, or a directory of e0bd83f0 that had had an override. All but the kills and pauses were repeated after the fixes.
- **The runbook's two ways on** both worked: putting back the original disks, and giving up the forgotten commits.

Three earlier attempts to repeat a generation failed, with 1, 40 and 80 starts. They aimed at one number, which drifts with the load. Keeping the journals of every start, and taking whichever matched, worked.

After the fixes, 58 of the 59 tests of `--test cluster` passed. `forty_eight_journals_and_three_hundred_subscribers_sell_tickets_on_one_machine` got 40003 while it loaded, with no alarm.
The cause was not traced. It ran a lightly optimized build on three cores, beside other tests.

## A third reading

d083c4da and 86fc0c4c were read, and tried on d930aa90. No false alarm was found.

- **A sound cluster went on** through an upgrade from e0bd83f0 with one machine late, three elections during a supervisor's start, a cold start, and the removal of a machine, whose store was deleted.
- **A replaced machine that returned with the lost history** raised the alarm and kept its store, in six tries of six. The first six tries were wrong: its host had been left out of the cluster file, and its supervisor ended at once.
- By reading only: a supervisor asks about its disk's topology and about a retirement on separate connections. If the second were answered first, it would delete a store of the lost history just before the alarm. Deletion now waits for both. No test forces that order.

Of the changed tests:

- **The correction for seed 637 made `second-history` weaker.** It takes one entry off for each term, and so also spares journals whose loss was noticed before. Nine of seeds 0 to 39 put journals back, and three of those now put back one fewer than on f5dc6790.
  Once a journal is spared, the clients' commits are not judged until the alarm. The oracle's check of cuts, the alarm and the stop still are. The scenario now asks the oracle for the last covered transaction, and spares only a journal of which an image holds that. Seeds 0 to 639 pass. A second review found it as strict for transactions: seed 29 puts its journal back again, and those that 9 and 35 spare would lose only empty entries.
- The journal stories keep every assertion, and their first tail is of keys that none writes. That a leader appends nothing before a tail is left to the simulator's mutant.
- The two mutants that now quote `Cut::follows` plant the same gap, and also skip the digest. Every mutant's quote is in its file exactly once. The mutants were not run again.
