# The states of a switch

**The problem.** `demote`, its undo, `promote`, `--follow` and `--stop` each acted on what they had seen at their start. Seven reproductions showed two primaries, none, or lost commits with every command ending well.
A test that runs them in random orders lost 35 orders on 0.4.0 with its first seed: `demote`, `--undo`, `promote`.

**The decision.** The archive has one more file that is written once, its *heir*. `promote` writes its own cluster there before it opens. An undo or a stop writes "nobody" before the primary goes on alone.
The two clusters share nothing but the store, and its conditional write is the only place where they can be made to agree. [`switch.rs`](../crates/operate/backup/src/switch.rs) has the table of states. The same test then held for its twelve seeds.

## What was considered

| option | why not |
|---|---|
| Only look again before each report | An undo after a finished `demote` still leaves a standby that can be promoted |
| `demote` waits for the archive to pass the epoch of the newest topology | Each advance of a slot makes a newer one, so with a long interval it would never end. It asks the row log for a later commit instead, which also shows a lost slot |
| `--stop` always writes "nobody" | `demote`, `--stop`, `promote` worked, and loses nothing |
| The undo finds the archive by its slot's name | The documented order stops the backup first. So from version 9 on the topology notes what the cluster is sealed for. Before that, the slots that remain are asked |

## What it costs

An undo now needs the archive, and `--force` if that is gone. A standby of a stopped backup opens only by `--drill`. No commit and no read is touched.

## What is left

- A primary that cannot reach the archive, or whose follower is not running, does not learn of a promotion. Only a lease would cure that, and commits would then depend on the store. It has a marked test, and has not been tried.
- A stop that cannot reach the archive warns, and names no heir.
- `pg_xact_status` on a sealed primary cannot say `aborted`. It cannot record the answer, and by reading, an entry that is in a journal may still be ordered after an undo.
