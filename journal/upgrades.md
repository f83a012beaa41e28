# Formats that last, and upgrades without a stop

**The problem.** Every upgrade up to format 7 needed a backup and a restore, which at 3 TB is most of a day without sales. Everything was encoded by position, so one new field
broke both the peer and the disk. A written rule forbade such changes, and nothing enforced it: between 0.2 and format 7 the protocol went from 3 to 13, and the format from 2 to 7.

**The decision.** The topology is encoded by name, and has a cluster version. A new form is used only once `ledgerline upgrade` has raised that. Format 7 is frozen in types of its own,
and converted as it is read. Tests remember each release: its directories, its backup, and a description of its types.

**The numbers.** Three machines went forward, back, forward and through `upgrade` during a sale, between two builds that differ in a field, a log entry and a message. No request failed, and none of
15,192 acknowledged commits was lost. From format 7, the stop and start of three small machines took 0.9 s.

## The encoding by name

| option | |
|---|---|
| Protocol Buffers | They skip unknown fields, which for a row policy is a leak, and need a second set of types. Not built |
| CBOR, with `ciborium` | The first guess. It reads `deserialize_bytes` through a scratch buffer, and the key at a range's bound may be long. Not built |
| **MessagePack, with `rmp-serde`** | Keys of any length, with no buffer to size. Like CBOR, it cannot tell `Some(None)` from `None` |
| `deny_unknown_fields` on each type | One forgotten attribute skips a field in silence. Not built |
| **`serde_ignored` around the decoder** | Refuses an unknown field at any depth, and no type has to ask |

The topology's own `Serialize` does this, and not an attribute on each message that holds one. Fields that are left out at their default would garble a positional encoding.

### What names cost

A cut carries the *difference* of the topology when there is one, and a slot may move many times a second. A difference used to repeat all journals, shards and checkers, which names would have made
more than twice as dear. It now leaves out each of those that has not changed.

The topology here has 700 nodes, 100 journals, 16 shards, 32 checkers and 256 ranges. Each cell has bytes, and then microseconds to encode and to decode: the median of three runs, each the best of 15 batches of 200.
The machine was busy. The middle column is from another run than the outer two, in which the plain cut took 1.1 and 0.5 µs, so its times are understated.

| message | by position (e0bd83f0) | names alone | names, and unchanged parts left out |
|---|---|---|---|
| A plain cut | 621, 1.8, 0.8 | 621 | 621, 1.8, 0.8 |
| A cut that moves a slot | 2,635, 8.8, 14.5 | 6,054, 10.2, 34.5 | **808, 3.1, 2.8** |
| A cut that replaces a checker | 2,611, 8.8, 14.6 | 5,995, 9.6, 33.3 | 3,286, 8.0, 18.3 |
| The whole topology | 23,229, 55, 192 | | 54,765, 110, 551 |

The last two are dearer, and rare. The whole goes to a process that starts or is eight versions behind, and with each proposal, a slot's too: that is 0.4 ms more for the sequencer's leader
at this size. If slots ever move hundreds of times a second in so large a cluster, proposals should become differences.

## Format 7

- **The sequencer's log** had no tag, and replicas copy entries as they are, so a segment's header cannot say which form an entry has. An entry of format 7 begins with a varint. A new one begins with
  a varint that has a needless second byte, which no encoder writes. That is two bytes more in the log, and none in messages to routers.
- **The headers of logs, a store's owner and the labels still say 7.** They name the layout of files, which has not changed. Had they followed the binary's version, a new release would write what the
  old one refuses as soon as it started, and there would be no way back. The directory's format is in the topology's file alone, which every process reads first.
- **Only a supervisor converts.** A supervisor starts its children from whichever binary is at its path. So a node refuses a directory that is still of format 7, or an old supervisor could get new records into it.
- **A machine waits while the old release runs elsewhere.** That release's documents say to upgrade one machine, and to put the old binary back if it does not get healthy. That still works.

## The cluster's version

An earlier guess was that the gate could come with the first release that needs it. It cannot: the *older* release has to accept the newer one's greeting, report what it can follow, and refuse a directory that has moved on.

| question | tried or weighed | chosen |
|---|---|---|
| The greeting | One number for all releases that can roll: an old binary with an empty disk would be let in after `upgrade`. Negotiation: the refused end would not learn why | Each end names a run of protocols, from its cluster's version to its newest, in the same two bytes. They must overlap |
| Supervisors and `backup --follow`, which are in no topology | A version in `running.json`, which covers only supervisors | Each node counts its connections from older releases, and `upgrade` needs 0 everywhere |
| A backup's label | The binary's version: after going back, the old release would refuse its own continuous backup | The cluster's version |

One gap is left. An old binary may start between the check and the commit, or on a machine that was killed before it had saved the new topology. It then cannot decode that topology, its sequencer stops at
the first new entry, and its greetings are refused. That costs a machine until the new binary is back. The drill does not time this, and the simulator runs only one version.

`backup/an_upgrade_that_fails_shuts_no_machine_out.py` shows it (K25), and stays marked. No design keeps that machine in. Some time passes between a machine's last answer and the commit, and the old binary, which cannot be changed, may start in it.
Either the machine's disk already bars that binary, or the commit follows and the others do. A pledge was designed, by which each machine would mark its directory before the commit. It would only make the refusal come sooner.
And an `upgrade` that dies after some pledges would then bar the way back in a cluster whose version never rose. So it was not built.

## Describing the types

| option | |
|---|---|
| `serde-reflection` | The first guess. It needs a list of public root types, and a forgotten one is unguarded. It also needs samples for types that validate themselves, and unique names, while we have three `Question`s. Not built |
| Recorded bytes of samples | Blind to any variant that has no sample. Used for one cut of format 7, with the fields that the recorded directories leave empty |
| **Reading the source with `syn`** | Finds every type that derives serde's traits, private ones too. It goes by names, so a harmless rename needs the same edit in the description |

It cannot see whether a new form is really held back until the version rises. The drill does.

## The drill

`scripts/upgrade-drill OLD NEW`, where NEW is OLD with `scripts/upgrade-drill.patch`. A Cargo feature would be checked by the compiler, but would leave pretend forms in the product. The run had three cores, which it
shared with compilers, so its latencies mean little.

| run | commits found, lost | failed requests | longest time without a commit | outcome |
|---|---|---|---|---|
| 1 | 15,192, 0 | 0 | 340 ms | Passed, with all five refusals |
| 2 | 15,177, 0 | 0 | 160 ms | The same, on six cores. OLD was d930aa90, and NEW 20e22683 with the patch |

Clients do see retryable errors when their gateway restarts: in run 1, 122 of 57P01, 16 of 40001 and 8 closed connections.

A patch goes stale: the next change to the sequencer broke this one. It has been written again, with a message that wraps the old one and so needs none of its fields. Run 2
had that version. A build that sends the new message too early would show that the drill can fail, and has not been tried.

From format 7, with the real binary of e0bd83f0 on three pretend machines: one machine restarted alone waited, left its directory unchanged, and went back. After the stop and start, the audit was clean, the continuous backup
went on and restored all 673 orders, and e0bd83f0 refused the directory and changed nothing.

## Failed runs

- `tests/backups/record`: e0bd83f0 does not support a view of a function that returns a table's rows. That column was taken out of the script.
- `the_backup_of_every_release_is_restored`: the new script printed the result of a `nextval`, which only the reference run has. It is now silent.
- `a_directory_that_this_release_cannot_read_is_refused_untouched`: the message named the field `?.regions`. The decoder now leaves out steps without a name.

## A second reading of the upgrade in place

e0bd83f0 wrote a schema of some 55 statements: roles, default privileges, domains, a composite type, seven kinds of index, triggers, views, a publication, and dropped and added columns.
It was killed amid sales and an unfinished rewrite of 30,000 rows. In two runs, f5dc6790 opened it with the same `pg_dump` and `pg_dumpall -s`, and with every acknowledged sale.
The rewrite was undone, and could be run again. A full backup from during the rewrite, a continuous one, and that one continued by the new release all restored with the same dump and consistent totals.
