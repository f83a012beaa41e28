# Slow is worse than dead

Every timeout in the cluster looks for silence. Three faults stayed just short of that, or beyond its reach.

## A gateway that keeps stalling

One that is stopped for 300 ms of every 305 keeps its locks, which lapse after 400. It also kept its turns, each of which closed the row for most of a second. The other gateway fell from 185 commits a second to 12.

| option | why not |
|---|---|
| A shorter lease for a gateway that has been late | Its holders would get 40001, and a gateway that is only busy would lose locks that it keeps today |
| One turn in many | Each such turn is a gap of up to a second for everybody |
| **Its waiters go behind all others, until it has been prompt for a second** | Chosen. No lock is taken away. Its clients starve at a row that others want without a break, but only while it is slow |

A checker knows that a gateway is late from the gaps between its renewals, so nothing new is sent. If the checker itself stalls, all seem late, and nobody is passed.
In the reproduction the sound gateway went from 62 commits a second to 111, and its longest gap was 0.49 s. That was a lightly optimized build on three cores.
On 336cc653, beside the rest of the tests, it **failed** with a gap of 1.09 s. By reading, the row can be promised to a second slow waiter before the first late renewal has come.
It failed again on 8710be1a, with 1.48 s. On starved processors the slow gateway gets turns throughout. These runs were beside builds, and the last two rows at opt-level 1:

| | longest gaps, s | gaps over 0.25 s in a run |
|---|---|---|
| 8d6fb8a7 | 1.21, 1.41 | 7 |
| 8710be1a | 0.92, 0.94, 1.15, 1.19, 1.20 | 7 to 8 |
| A waiter's own silence is looked at before it is promised the row | 1.14, 1.16, 1.26, 1.56 | 9 to 12 |
| Each sweep also notes who is silent, since an evicted waiter sends no late renewal | 0.69, 0.92, 1.18, 1.80 | 3 to 6 |

[Neither is kept](patches/notice-a-slow-gateway-sooner.patch). The longest gaps did not shrink, and on eb215e4f the second failed the story `the_waiters_of_a_gateway_that_was_late_are_passed`.
We suspected that the sound gateway then counts as late too. But passing waiters cannot be enough. A turn has four or five steps, and a starved gateway makes about one between two pauses, so a single turn can take over a second.

So a holder that has paused twice in a row now counts as silent, if a prompt gateway waits for its row. That is the first option above, made narrow: the two pauses are longer than a lease, and the gateway has run for under 50 ms between them.
A holder with an intent is spared, as a silent one is. An evicted waiter also marks its gateway as slow.

| three cores beside builds, at a load of 130 | longest gaps, s | the sound gateway's commits a second |
|---|---|---|
| f78fcee7 | 0.89 | 124 |
| With that rule | 0.31, 0.69, 0.71, 0.71 | 150 to 208 |

The reproduction takes 20 s and judges a time, so it is now in the slow set, which runs it alone. Its limit is the same.

## A client that vanishes

TCP sends no keepalives while data is unacknowledged, as a waiter's answer is. `TCP_USER_TIMEOUT` is the usual cure, but it also ends the connection of a client that has only stopped reading, such as a pager.
So each session's `TCP_INFO` is read every ten seconds. It is closed if three transmissions in a row have gone unanswered, and nothing has been heard for 30 s. The row was free after 30 s.

## A slow disk

Each replica of a log reports the mean time of its recent syncs, counting one that is under way. Only the comparison with its own group counts, so where all disks are slow, nothing moves.
It is replaced within its zone or not at all. In another zone it would be a stand-in, whose relief would take it straight back to the slow disk.
A machine's slowness is forgotten once its last log has left, so a later repair may put one there again, for 30 s.
