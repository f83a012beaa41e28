# An upgrade needs a rule now, and no mechanism yet

**The problem.** Releases that are neighbours must run together, but messages and the catalog are encoded by position, so any new field breaks the peer.
**The decision.** Keep that encoding. A released type is never changed, only joined by a new variant, which is sent once every process reports the new release.
**The number.** None for speed. Three machines went to another build and back during a sale, twice. None of 11,979 acknowledged commits was lost, and the longest time without one was 440 ms.

| option | |
|---|---|
| Tagged fields, as in Protocol Buffers | An old node would skip a field that it does not know. For a hint that is right, but a new condition of a commit must never be skipped, so such changes would need a gate anyway. Every message would pay for the tags |
| Agree on a version in each greeting | There is only one version to agree on. The next release can always greet with this one's number |
| A cluster version in the topology, as CockroachDB has | The right gate for the first change that needs one. It can come with that release, since only new code would read it |
| **Report each process's release, write down the rule, and drill it** | This is all that the *older* of two releases has to bring |

None of the first three was built. The drill, `scripts/upgrade-drill`, has so far compared two builds of 0.3 whose messages were the same, so it
has tested the procedure and not the rule. Nothing but that drill and the recorded backups enforces the rule, and the README promises no rolling upgrade.

The rule will be a real burden. Between 0.2 and 0.3 the version of the messages went from 3 to 9, and that of the files from 2 to 6.
