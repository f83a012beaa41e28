# What became of the leads on 0.5.0

Models that tested 0.5.0, or read its code and this journal, left suspicions of losses and holes that had no reproduction. [Those on snapshots and locks](leads-on-snapshots.md) have a page of their own.

## Bugs, now fixed

| lead | page |
|---|---|
| A long outage of a moving range loses the slots | [The outage](bugs/a-long-outage-of-a-moving-range-lost-its-slots.md) |
| The question about uncovered entries names no journal | [The question](bugs/a-leader-answered-for-another-journal.md) |
| `promote` stops the primary although the standby cannot commit | [The switch](bugs/a-switch-stopped-the-primary-in-vain.md) |
| The package gives its user a way to root | [The package](bugs/the-package-gave-a-way-to-root.md) |
| An expired authority goes on vouching | [The authority](bugs/an-expired-authority-went-on-vouching.md) |
| A dead machine's key is not refused | [The key](bugs/a-removed-machines-key-and-those-who-share-it.md) |
| The console shows keys to any monitor | [The console](bugs/the-console-showed-keys-to-any-monitor.md) |
| Samples tell of hidden rows | [Diagnostics](bugs/diagnostics-told-of-hidden-rows.md) |
| An unnamed statement reads binary bytes as a column's new type | [The statement](bugs/an-unnamed-statement-got-its-types-at-its-bind.md) |
| A cold start calls no roll if its topology has no checker | [The start](bugs/a-cold-start-without-checkers-called-no-roll.md) |
| An import misses a source that was put back with its memory | [The source](bugs/an-import-missed-that-its-source-went-back.md) |
| A clone that has its original's MAC address releases its passes | [Clones](the-pass.md#images-and-clones) |
| Logical replication shows a NULL that was never committed | [The swap](bugs/a-swap-was-sent-with-a-false-null.md) |
| Two bumpers of a counter both commit if the holder rolls back | [The delta](bugs/a-delta-passed-what-its-transaction-had-learned.md) |

`restore --check --part` called the whole backup sound, a new backup's parent folder was not synced, `--keep` needed a store's bulk deletion, and `+public` matched every role. These were changed on the strength of reading.
So were the chart's `externalTrafficPolicy` and its copy of `revoked.pem`, and the chart has not been run since.

## Losses that cannot be prevented

Each has a proof, a marked test and a line in the known issues.

- [A machine that is put back with its memory, and a death within 2 s](every-witness-is-heard.md#what-three-replicas-cannot-tell-apart).
- [A primary that is declared down, and cannot read its backup](fencing-an-old-primary.md#why-the-primary-cannot-know).

## No bugs

These were judged by reading, and by what PostgreSQL is known to do. Only the fifth was run.

| lead | why not |
|---|---|
| A statement that was described in an earlier transaction keeps a parameter's old type | So does PostgreSQL's, and the client was told that type. [Its Parse now waits](bugs/an-unnamed-statement-got-its-types-at-its-bind.md) where PostgreSQL's would |
| The delay after wrong passwords does not slow a guesser with many connections | PostgreSQL has no delay at all. To make one address's attempts take turns would let a guesser lock out an application behind the same balancer, since the right password must wait as long as a wrong one |
| The audit trail loses lines while its reader has stalled or its disk is full | Nobody gains a right by that, a change of schema or rights fails instead, and the loss is counted and raises an alert. PostgreSQL too runs statements whose lines a full disk loses |
| A change of a key column's type does not notice orphans | Only a superuser who had turned the key off can have left them. The change makes no new one, and validates the key if it changes any value |
| A load that loses only its hints lets `FOR UPDATE` miss children | It does not, in [a new test](testing-parents-and-deltas.md#a-load-that-holds-no-lock-on-a-parent). That rule's mutant still survives |
| `NO ACTION` is checked after all cascades | That is the standard's rule. PostgreSQL's answer depends on the order in which its rows happen to be stored. The marked test stays, as a difference |

## Still open

The first two have marked tests. The others have not been reproduced, and so have none.

| class | lead | where it stands |
|---|---|---|
| S2 | A `MERGE`, a loop, a cursor or a query with a `LIMIT` that cannot recheck takes new rows | [Mended for other statements](bugs/a-statement-that-could-not-recheck-took-new-rows.md), by a method that does not carry over |
| S2 | `SELECT *` of a statistics view shows NULL for what is not kept | No new attempt. [To refuse it](a-catalog-that-tells-the-truth.md#what-to-do-with-a-column-that-we-cannot-fill) stops the exporters, and to keep the counts is a feature that every statement pays for |
| S1 | A cut whose last digests are missing is merged by position alone, after a whole journal was put back with its memory | Read, and not attempted. To wait for the digest for a while would only narrow it, and [to wait for good](every-witness-is-heard.md#digests-in-the-cuts) can hang |
| S1 | A supervisor that has reached no leader excuses a gateway that has | Read, and not attempted. It takes a cut link from the supervisor's start, a paused gateway, and all disks put back. To start the gateway only after the supervisor's word would let that one link keep it down |
| S1 | Overlapping damage of several replicas can cost rows that the disks still hold between them. Two damaged logs give up their remnants if their peer stalls | Not attempted |
| S3 | A gateway that is resumed from an image can use a revoked pass for up to a second | [Nothing short of asking each time](the-pass.md#images-and-clones) helps against a client that goes back with it. No virtual machine was at hand |
