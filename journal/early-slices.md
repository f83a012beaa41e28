# Early slices: the routers get an entry while the journal replicates it

**Problem.** An entry went to the followers, back to the leader, on to the routers and only then to the sequencer: four messages in a row.
**Decision.** The leader sends it to followers and routers at once, and both report to the sequencer: two messages.
**The number.** One round trip less for every commit and every hand-over of a row. [Half the round trips](half-the-round-trips.md) has the table.

## Why it had been turned down

[Fewer hops](fewer-hops.md) tried followers that tell the routers what they have synced. That saved half a round trip and tripled what a router
hears. Here the followers tell the *sequencer*, which needs one number from each journal, and the routers hear from the leader alone.

## The rule

A router may now hold entries that will never commit, since their leader can fall. A term has one leader, whose log only grows, so an index
with its term names one prefix for ever. Everything follows from comparing terms where we used to compare indexes:

- The sequencer cuts a journal at the lesser of *committed* and *held*, if the two are of one term.
- A router merges a cut only if its copy has the cut's term, or is known to be committed that far.
- A slice of a new term makes the router drop what it holds beyond the committed part.

The routers' holdings stay a condition of the cut. Without that, a journal that froze whole just after its followers had reported would stall
every router until it woke. A large entry is still sent only once it is committed, so that no router fills with pieces that are then withdrawn.

## Options

| who tells the sequencer that an entry is committed | messages in a row, from the leader | why not |
|---|--:|---|
| the routers, as before | 4 | |
| the leader | 3 | The followers know one message sooner. It is what happens while a journal's members change |
| **the followers** | 2 | |
| the followers, of their raw syncs | 2 | The sequencer would have to know Raft's rule of commitment and each journal's members |

## What went wrong

- **A cut that never came** (simulator seed 215). A router's credit was used up by entries of an old term. The new leader could send it
  nothing, so it never held the term that the followers reported, and the rule above allowed no cut. Routers now also report how far they *know*
  a journal to be committed, which needs no agreement of terms, and drop the rest when they meet a new leader. The model of the rule had no credit.
- **Followers acknowledged to each other twice.** The leader's own sync is what a follower lacks to see a commit, so only the leader announces.

## The journal's leader beside the gateway

With early slices, the message from gateway to leader is the only one of a commit that placement can remove. `ledgerline plan` gives each gateway's machine a
leader where it can. Nothing else changed: the gateway still takes the journal that answers soonest, which as a rule is its neighbour, and leaves it when it is paused
or busy. One thing had to be mended for that. An idle journal was judged by a probe, which takes one round trip, and a busy one by its appends, which take two.
So every idle journal looked better than the neighbour. A probe now counts double.

Placement does not bring a leader back beside its gateway after a repair. That costs half a round trip, and no answer.
