# What the fixes cost

**The problem.** The fixes since 0.3 added work to the commit path: tenures on locks and in Raft's messages, a mark for each statement, a trail for each writer.
**The decision.** They stay, whatever they cost.
**The number.** About 4% of the on-sale's peak. On the hot row the difference is within the noise.

95cb781 and b8cf923 ran in turn on one otherwise idle machine with 32 cores, each in a fresh cluster from `ledgerline up`, with 200,000 accounts and 20 events:

    ledgerline bench peak --connections 512 --seconds 10 URL...
    ledgerline bench hot --connections 512 --seconds 10 URL...

Only the first four seconds of each run were kept, so these are their means.

| commits a second | 95cb781 | b8cf923 | the medians' ratio |
|---|--:|--:|--:|
| peak | 12,527 / 13,109 / 12,718 | 12,241 / 11,758 / 12,399 | 0.96 |
| hot | 18,896 / 20,967 / 21,184 | 20,264 / 20,220 / 20,794 | 0.97 |

The runs were made as the first superuser, with no slot and no switch. So they do not show three costs, which have not been measured:
the round trip that [a prompt `REVOKE`](bugs/a-revoke-was-late-at-another-gateway.md) adds for other roles, [the trail](bugs/a-subscriber-is-sent-what-nobody-did.md) in entries,
and [the answers of switches](bugs/a-switch-stopped-all-commits.md).
