# Following the runbook

**The problem.** Many of the bugs since 0.3 were in the operator's commands, and showed when [the runbook](../docs/runbook.md) was followed.
**The decision.** `tests/runbook/follow` does what that page says, so that it can be done again after any change.
**The number.** On 18dfe327 all 15 of its procedures ended well, at every try.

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

## Not followed

- **A starved machine,** since all of them were. Nor was a load balancer put in front.
- **Two lost disks of one group.** Its remedy, a restore into a new cluster, was followed while the old cluster still ran.
- **An upgrade to another version,** of which there is none, or from 0.3 by a backup under load.
- **systemd, Kubernetes and S3.**
- **A replaced machine that wakes under its successor's name, and a `force-rejoin` that loses commits.** Those have reproductions in `tests/bugs/cluster`.
- **`--max-connections`, a database's limit, and the end of a snapshot's lifetime or of the change log's six hours.**

On one machine, no fault loses what was written and not synced. And with so little data, a move takes seconds.
