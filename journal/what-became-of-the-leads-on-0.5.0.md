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

`restore --check --part` called the whole backup sound, a new backup's parent folder was not synced, `--keep` needed a store's bulk deletion, and `+public` matched every role. These were changed on the strength of reading.
So were the chart's `externalTrafficPolicy` and its copy of `revoked.pem`, and the chart has not been run since.

## Losses that cannot be prevented

Each has a proof, a marked test and a line in the known issues.

- [A machine that is put back with its memory, and a death within 2 s](every-witness-is-heard.md#what-three-replicas-cannot-tell-apart).
- [A primary that is declared down, and cannot read its backup](fencing-an-old-primary.md#why-the-primary-cannot-know).

## Not yet tried

None of these has been reproduced, so none has a marked test.

| class | lead |
|---|---|
| S1 | A cold start calls no roll if its last topology has no checker. The code does read so (`may_have_entries`). It takes old disks from just such a moment |
| S1 | A cut whose last digests are missing is merged by position alone, after a journal was put back with its memory |
| S1 | Overlapping damage of several replicas can cost rows that the disks still hold between them |
| S1 | An import does not notice a source that was put back with its memory |
| S1 | A statement that was described in an earlier transaction keeps a parameter's old type where a cast exists |
| S1 | An unnamed statement whose Parse was put off, and which is bound in binary only after a change of its column's type, can store those bytes as the new type |
| S3 | A gateway that is resumed from an image can use a revoked pass for up to a second. A machine's name prefers a MAC address, which a clone can share |
| S3 | The audit trail can lose lines while its reader stalls. The delay after wrong passwords does not slow a guesser with many connections |
| S2 | Logical replication shows a NULL that was never committed when one statement swaps unique values |
| S2 | Two bumpers of one counter both commit if the holder rolls back to a savepoint. A change of a key column's type does not notice orphans |
