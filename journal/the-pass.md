# The pass

**The problem.** Each later statement of an ordinary role's transaction asked the sequencer whether a right had been revoked. A checkout waited for four snapshots where a superuser's waited for one, and for three of them with its seats locked.
**The decision.** A thread that asks often for one role commits a row with the rights that it relies on, and stops asking. A `REVOKE` waits until no such row gives more than the catalog does.
**The number.** An ordinary role's checkout waits for 1.0 snapshots in place of 4.0, and takes 5.9 round trips in place of 8.8.

## The options

A paused gateway cannot know that it was paused. So it asks, or it trusts a clock, or the `REVOKE` waits. Only the last two rows were built.

| option | snapshot waits | why not |
|---|--:|---|
| A lease by the gateway's clock | 1 | A suspended machine wakes with its lease unspent. Sequences had that very bug |
| Every `REVOKE` waits for every gateway | 1 | One dead gateway would block every `REVOKE` |
| Ask beside the statement's own wait | 3 | It saves one question of three |
| Ask before each statement, as 0.4.1 did | 3.97 | |
| **A pass** | 1.005 | A silent holder blocks the `REVOKE`s that concern it |

## Why there is no race

The row commits at *P*, and the `REVOKE` at *E*. A statement uses the pass only if its transaction has had a snapshot from *P* on, and its gateway knows of no later change of schema.
If *E* ≤ *P*, that snapshot has shown the `REVOKE`. Otherwise the author, who reads the passes at a snapshot from *E* on, finds the row. A thread stops using a pass before it replaces or deletes the row.

## Choices within the design

**The row holds the rights themselves.** The first sketch had only a role and its tables, and asked the holder by a survey. Then a repeated `REVOKE` has nothing to compare, and a confirmation is kept nowhere.
With copies of the roles in the row, "is any pass broken?" is a question about the present state, and the holder's confirmation is the commit that replaces the row. No new message is needed, and it works for a gateway that has left the topology.
The copies are judged by the function that judges open transactions, so the two cannot disagree about what a loss is.

The price is one more rule. After a `GRANT`, the catalog has a right that the row lacks, and nobody would wait for its loss. So a statement uses a pass only if its own catalog gives exactly the row's terms.

**A commit waits for a broken pass only if it concerns it.** To wait for all of them is simpler, but after one 40003 a dead machine would fail everybody's changes. To wait only for what the commit has changed lets a repetition succeed.
So it waits if its change touches the pass, or if one of its statements names the pass's role and objects. A name that is gone, as in `DROP ROLE IF EXISTS`, counts as everybody's.

**What a statement needs is recorded while it is bound,** from the binder's own questions about rights. A list of allowed kinds of plan would have to follow every change of the binder.
Row security rules a pass out, and so do inquiries and most effects. An error may quote a key of a table that a foreign key leads to, so a write needs those too.

**The session stays behind.** A pass skips one call, and leaves the flag that says that the client may know more than the gateway. So sequences, routines, deferred checks and the commit of a change of schema ask as they did.

**A pass belongs to a thread,** since threads share no state. That makes more rows, which only a `REVOKE` reads. The threshold of 128 questions in 5 s is the whole gateway's.
At first each thread had to reach it alone. Then a model of the target, with 24 threads to a gateway and 900 checkouts a second in all, gained nothing: its p99 stayed at 134 to 145 ms.

**The successor vouches, and not the supervisor.** A supervisor starts a gateway only once it has reaped the last one, so the new process deletes what others in its *seat* have left. The seat is the inode and the birth time of the gateway's own directory, and [a name of the machine](#images-and-clones).
A token in a file would come along in a copy, while the copied machine may yet wake. The top directory would not do, since a package or an image may have made it. Without a birth time the seat is random, and an operator is needed.

**The rows are below SQL's tables,** like the outcomes of transactions. So no backup, standby or slot has them, and no code is needed to drop them.

**PostgreSQL's READ COMMITTED needs no pass.** Each statement takes a snapshot for its rows, and that already served as the question.

## Measured

Builds with little optimization, on a machine with four times as many busy threads as cores. So these are counts, and each is from one run.

Snapshot waits of a checkout, from `gateway_waits_total`, with pgbench, one client, and 400 transactions after 100:

| | before | after |
|---|--:|--:|
| Default level, first superuser | 1.005 | 1.005 |
| Default level, ordinary role | 3.97 | **1.005** |
| PostgreSQL's READ COMMITTED, first superuser | 3.89 | 3.89 |
| PostgreSQL's READ COMMITTED, ordinary role | 3.86 | 3.92 |

An ordinary role's latency over a round trip of 20 ms, with each role in network namespaces of its own:

| | read | refusal | checkout | one call | lone update | hold of a contested row |
|---|--:|--:|--:|--:|--:|--:|
| Before | 2.0 | 1.1 | 8.8 | 6.7 | 4.8 | 3.6 |
| After | 2.0 | 1.1 | **5.9** | 6.7 | 4.7 | 3.5 |

On a quiet machine, 0.4.1's checkout takes 7.9 and its lone update 4.3. So the load adds about a tenth to each figure.
A `REVOKE` that waited for a paused holder returned 77 ms after SIGCONT, and 167 ms after SIGKILL.

## What failed

The first threshold was 64 questions, and the count outlived a `REVOKE`. A test that pauses a gateway twelve times, with 24 questions before each, earned a pass on the way and got 40003.
The test is unchanged. A role that loses a right now counts anew, and the threshold is twice as high. The snapshot waits at the default level were the same afterwards. The other figures above are from before that change.

The simulator's first guests earned a pass and then idled, and 100 seeds missed a `REVOKE` that waited for no pass. The likely cause is that its schema changes so often that an old transaction knows of some change, and asks.
Some guests now keep busy, and begin a new transaction whenever they have had to ask twice. One seed of the first 100 then caught that bug, and by an idle guest, so the scenario is still weak here. The sessions' tests force it.

## What it costs

- While a holder is silent, a `REVOKE` that concerns it ends in 40003 after 5 s. If its machine is gone for good, a superuser must release its passes.
- Every change that takes a right away reads the passes, beside its survey. `pg_xact_status` makes one more lookup for a committed transaction.
- Others can see a `REVOKE` in the catalog before it has returned, and until then the holder may still use the right.
- Where no network card has an address from its maker, a pass that was held at a loss of power needs a superuser too.

## Views, routines, triggers and sequences

At first a pass covered only plain tables. But an ordinary checkout draws an id, or sets off a trigger, and then each of its statements still asked. A draw asked twice, one after the other.

| option | why not |
|---|---|
| A pass for the whole catalog, which any loss breaks | Simple and plainly sound, but one dead gateway would fail every `REVOKE` and every `DROP VIEW` in its database |
| Work out at binding all that a routine may come to | Its statements are bound only when they are reached, by names and the search path |
| **Each statement of a routine is judged by itself** | Chosen. The first that the pass does not cover asks, as all did before, and the next pass covers it |

The terms also have the rights of whoever lends theirs: the owners of views, of definers, and of tables whose foreign keys act. And they have a digest of the definitions, so that "is this pass broken?" is still a question about the present.

**There is a net.** Some rights are looked at where nothing can wait, as when a variable becomes a `regclass`. Any look at a right that the pass lacks is noted, and the statement then asks before it answers.
So a use that the binder does not foresee costs a round trip and no safety. A sequence's functions ask beforehand, since a draw cannot be taken back.

## Images and clones

To ask every time had no state that could go back in time. A pass has, so two gaps had to be closed.

**A machine that is resumed from an old image of its memory** has forgotten that it gave a pass back. Nothing inside it can tell, and only a transaction that was open in the image can use the pass, since a new one takes a snapshot.

| cure | why not |
|---|---|
| End the role's open transactions at each recall | A `REVOKE DELETE` would fail readers, and so would a pass that goes back because its role is idle |
| A byte of TCP's urgent data | No driver would see it, but some firewalls turn it into ordinary data |
| The kernel's notice of a new VM generation | It comes some time after the resumption, and only on some hypervisors |
| **Send each open transaction a `ParameterStatus`, and wait for TCP's acknowledgement** | Chosen. The client's next packet then acknowledges bytes that the image never sent, and the image's kernel drops it |

It is written from outside the session's task, since a statement may be waiting for a lock. The wait ends after half a second, or a revoked client could hold up its own `REVOKE` by not reading.
No cure short of asking helps against a client that goes back in time together with the machine, or pretends to. The test checks that the bytes have arrived when the `REVOKE` returns. No real machine has been resumed.

**A clone of a disk** had its original's seat. The seat now also has the machine's name: the addresses of its network cards, or else the kernel's boot id.
The first idea was any permanent address. But the first virtual machine that was looked at had `02:fc:00:00:00:01`, which is not one that a maker gives out. So only addresses without the local bit count.

That left most virtual machines with the boot id, so after a loss of power their passes needed an operator. The seat now also takes the UUID from the firmware or the hypervisor, EC2's instance id, or a name that an operator gives.
At first those counted only without such an address. But a clone may keep its original's address (S3, found by a model that read the code), so now all names count together.
None of these has been tried on a real hypervisor. The tests plant the files.

A machine with no name at all still needs the operator, and no protocol can mend that. After its reboot it has the same disk, the same address and a new boot id, and so has a clone whose original is only frozen.

| option | why not |
|---|---|
| Go by the directory alone | A clone would release the passes of an original that may wake and use them after the `REVOKE` has returned |
| The same, and let a pass lapse by the gateway's clock | A suspended machine wakes with its time unspent |
| Take no pass on such a machine | It is safe and needs nobody. But every checkout of an ordinary role would pay three more round trips, to spare one statement after a loss of power |
