# Following the runbook

**The problem.** Many of the bugs since 0.3 were in the operator's commands, and showed when [the runbook](../docs/runbook.md) was followed.
**The decision.** `tests/runbook/follow` does what that page says, so that it can be done again after any change.
**The number.** On 18dfe327 its first 15 procedures ended well, at every try. Ten more came later, and found one bug.

Each has a new cluster of five machines on the loopback, made as [deploy.md](../docs/deploy.md) says, with TLS. Every machine has its own copies of the file and of its credentials.
Four buyers place about 80 orders a second among 100,000 wallets. Afterwards the cluster must be healthy, every acknowledged order must be there and no refused one,
the wallets must agree with the orders, and `verify` must pass. The audit was shown to fail when an order is deleted.

The machine was busy, at a load of about 100 on 20 cores, so the times say only that nothing stalls. They include the script's own waits.

| procedure | seconds | longest without an order | errors |
|---|--:|--:|---|
| Look: `status`, the console, each `/health` and `/metrics`, and `/problems` with a machine dead | 3 | 0.7 s | |
| Sessions: find, cancel and end one at another gateway, the trace, defaults, a role's limit | 2 | 0.6 s | |
| Grow by three machines, and shrink again | 19 | 0.1 s | |
| Grow and shrink a cluster of `up` | 25 | not noted | |
| Replace a machine under its name, at once and after a minute | 82 | 0.3 s | 3 lost connections |
| Replace one under another name. The old one then comes back | 47 | 0.1 s | |
| Boot one from an old image of its disk | 3 | 0.2 s | |
| A disk is warned of, fills up, and is replaced | 55 | 0.1 s | |
| Maintenance, of a machine that is back in time and of one that is not | 160 | 0.2 s | |
| Restart beside a long snapshot, and then with the gateways | 58 | 0.1 s | 6 of 57P01 |
| Lose a quorum for 40 s, and bring the machines back | 42 | 41 s | 80 of 40001 |
| Lose a quorum, `force-rejoin` 10 s later, and replace the lost machine | 14 | 12 s | 20 of 40001 |
| Keep a continuous backup, kill and resume it, undo a `DELETE`, and restore to a time: on three machines in parts, and on one | 27 | 0.3 s | |
| Renew one key and revoke another. No machine then accepts either old one | 15 | 0.5 s | 8 of 57P01 |
| Replace the authority, with all machines stopped | 2 | 1.8 s | 5 of 57P01 |

All but two ran twice, and the longer gap is given. `scripts/upgrade-drill` passed too, with the same binary as the old one and the new.

## Ten more

These ran on 782cca0b or on the fixes just after it, at a load of about 110 on 24 cores. The one that needs an object store wants `moto_server` on the path.

| procedure | seconds | longest without an order | errors |
|---|--:|--:|---|
| A switch is silent, and then killed | 4 | 0.4 s | |
| `--max-connections` with its three reserved sessions, and a database's limit | 8 | 0.3 s | 5 of 57P01 |
| Starve the machine of the sequencer's leader, and then a checker's. Both roles leave | 13 | 0.1 s | |
| Behind HAProxy: starve one gateway, kill another, and restart all | 40 | 0.3 s | 16 of 57P01, 7 lost connections |
| Interrupt a `scale` that waits for an open snapshot, and run it again | 120 | 0.6 s | |
| A snapshot shows in `status` after five minutes, and outlives a lifetime of six | 378 | 0.3 s | 5 of 57P01 |
| `force-rejoin` refuses to lose commits that others have seen, and the missing machine is brought back | 15 | 12 s | 20 of 40001 |
| `force-rejoin` loses commits. The machine that has them comes back, stops, and is emptied | 19 | 15 s | 7 lost connections |
| A table's size shows, and its disk is freed after `DROP` | 316 | 0.7 s | |
| Two disks of the sequencer are lost. The continuous backup is restored from an object store into a new cluster | 47 | 21 s | 17 of 40001, 1 of 40003, 4 lost connections |

The `force-rejoin` that loses commits at first stalled the sale in about half of its runs. That was [a bug](bugs/force-rejoin-overlooked-the-last-cuts.md), and is fixed.
`scripts/upgrade-drill` passed between 782cca0b and a later build.

**Why `scale` can take two minutes.** A storage process that is being removed stays while a reader holds a snapshot there, and a hold lapses a minute after it was last renewed.
The promise check's readers keep a snapshot for up to a minute, so its `scale` takes 120 s with or without faults. The runbook and [placement.md](../docs/placement.md#what-a-move-costs) say so.

## On 0.4

16 of the 25 procedures ran once each on a build shortly before the release, on three cores, and all ended well. The others were not run.

| procedure | seconds | longest without an order | errors |
|---|--:|--:|---|
| `look` | 2 | 0.05 s |  |
| `sessions` | 1 | 0.05 s |  |
| `grow_and_shrink` | 15 | 0.10 s |  |
| `replace_under_the_same_name` | 82 | 0.19 s | connection lost: 3 |
| `replace_under_another_name` | 48 | 0.13 s |  |
| `boot_from_an_old_image` | 3 | 0.19 s |  |
| `fill_a_disk` | 52 | 0.13 s |  |
| `restart` | 60 | 0.09 s | 57P01: 5 |
| `force_rejoin` | 14 | 11.32 s | 40001: 20 |
| `back_up_and_restore` | 28 | 0.06 s |  |
| `renew_and_revoke_keys` | 18 | 0.60 s | 57P01: 8 |
| `replace_the_authority` | 3 | 2.14 s | 57P01: 7 |
| `silence_a_switch` | 4 | 0.39 s |  |
| `limit_connections` | 8 | 0.33 s | 57P01: 6 |
| `balance_the_load` | 27 | 0.29 s | 57P01: 12, connection lost: 1 |
| `force_rejoin_in_vain` | 15 | 12.78 s | 40001: 24 |

## Not followed

| what | why |
|---|---|
| systemd and Kubernetes | Neither runs on the machine that was used |
| Amazon's own S3 | The runs kept to the loopback, so a program that speaks its protocol stood in |
| A host that starves a machine, or resumes one with its memory | There was no hypervisor. Signals did the starving |
| A replaced machine that wakes under its successor's name | Two cannot share an address on the loopback. Reproductions in `tests/bugs/cluster` do it in network namespaces, with only a few writes |
| An absence that outlasts the change log's six hours | No flag shortens those. Storage's stories do it in simulated time |
| An upgrade to another version | There is none |
| An upgrade from 0.3 by a backup, beside a sale | No binary of 0.3 was built for it. Its backups in `tests/backups` are restored |
| A snapshot that is ended because its disk is down to the reserve | Left out. Only storage's stories do it |

On one machine, no fault loses what was written and not synced. And with so little data, a move takes seconds.
