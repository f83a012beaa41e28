# Fencing an old primary

After `promote`, an old primary that does not learn of it acknowledges commits which the new one never gets. There were two ways not to learn: its `backup --follow` is not running, or it cannot reach the backup. [The first is mended](bugs/an-old-primary-without-its-follower-was-never-sealed.md). This page is about the second, which stays open.

## Why the primary cannot know

Take two runs. In both, the primary loses its link to the backup at the same moment, and its clients stay. In the first, the standby's region has burnt down. In the second, only the link is cut, and somebody runs `promote`. The primary receives the same messages in both, so it does the same in both. Either it stops in the first, or it goes on in the second, or `promote` does not succeed in the second.

A third run, in which the primary has burnt down, looks to `promote` just like the second. So a `promote` that fails in the second fails in the one case that it is for.

## Options

| option | what it gives | why not |
|---|---|---|
| A lease that the primary renews in the backup, and that `promote` waits out | No two primaries, given bounded drift of clocks | The primary stops in the first run. The loss of either region, or an outage of the object store, would stop all commits. The manual promises that no commit waits for a backup, and the reproductions of a volume or a store that is away commit during that outage |
| `promote` asks the old primary, and fails without an answer | The same | It fails in the third run. A flag that overrides it is today's behaviour under another name |
| A lease from any two of the primary, the backup and a witness in a third region | Both | That is three regions, which zones already offer with no loss at all |
| The primary's own machines watch the backup | Every case in which the news can arrive | Chosen |

None of the first three was built: this is an argument, and not a measurement. `backup/a_primary_that_is_cut_off_from_its_backup_takes_no_commit_after_a_promotion.py` stays marked.

A lease that binds only a primary with a standby would spare plain backups. But `backup/an_old_primary_that_was_long_cut_off_meets_the_seal.py` sets its scene with 30 updates that the cut-off primary must acknowledge after the promotion. So any fix of this needs that reproduction replaced too.
`feed/a_standby_outlasts_renewed_keys_and_a_store_that_fails.py` likewise commits during an outage of a standby's store, as D76 promises: "no commit waits for a consumer or a backup". By the runs above, D76 and a fence against a cut-off primary cannot both hold.
