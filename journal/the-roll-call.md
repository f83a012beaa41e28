# A start of the whole cluster waits for every machine with data

Started from old images while one machine was off, the cluster [sold a seat twice](bugs/a-second-history-began-without-its-witness.md). We also wanted a cluster to start by itself after a loss of power that one machine does not survive.
No protocol can have both, and the right answer wins: the cluster waits, and `status` says for whom.

## Why the two cannot be told apart

Take two runs. In the first, all machines lose their power at some moment, and all but M come back. In the second, images of all but M are taken at that moment. The cluster goes on and commits more, is stopped, and is started from the images without M.
Every disk that answers has the same bytes in both runs, and no memory survives. So the machines do the same in both. If they serve in the first, they hide acknowledged commits in the second, which M still has.
A clock does not help, since an outage may last as long as the lost history did.

So `a_cluster_starts_after_a_loss_of_power_without_one_machine.py` stays marked. That takes two faults.

## The rule

- A replica of the sequencer that has had to rejoin owes a roll call, until it sees a new cut or a peer that owes none vouches for it. A peer does that ahead of each answer by which it could rejoin, so one machine's fault calls no roll.
- Meanwhile it leaves its next process no witness, or a crash at that moment would clear the debt.
- A group that an operator has forced owes none.
- The first cut lists all stores with ranges and all replicas of open journals in the topology. So the wait outlasts elections, and `status` can show it.
- The leader calls them, and strikes off each whose newest cut is of its own history. Any other raises [the alarm](a-second-history.md).
- Meanwhile no entry is covered, no snapshot is given, and placement changes nothing. It would otherwise replace the witness.
- `force-rejoin --trust-disks` strikes off those that do not answer.

| other options | why not |
|---|---|
| Wait for 30 s, and then go on | The witness may be off for a day |
| Wait for two replicas of each range | Two old images agree with each other |
| Wait whenever the leader has restarted | One reboot beside a dead store would need an operator |
| Take a store's usual report of progress for its word | That may travel by another router than its cut, and arrive first |
| Tell a copy by its files' inodes or times of birth | Both tests would pass, since theirs are copies of files. An image of a volume keeps both, and the seat would be sold twice again |
| Allow reads meanwhile | They would lack acknowledged commits |

Since version 10 the list also has [gateways, routers and checkers](every-witness-is-heard.md#a-start-waits-for-gateways-too), and [a replica that has been out of touch](a-record-with-faults-for-0.5.md#two-images-beside-a-replica-that-was-away) cannot vouch alone.

Under `ledgerline up` there is one machine, so nobody is waited for.

## Cost

A start of the whole cluster serves only once its slowest store has opened. A machine that has only storage or journals, and stays off, now needs an operator, as one of the sequencer always did.
