# What the fixes cost

**The problem.** The fixes since 0.3 added work to the commit path: tenures on locks and in Raft's messages, a mark for each statement, a trail for each writer.
**The decision.** They stay, whatever they cost.
**The number.** About 6% of the on-sale's peak. The hot row was slower in each of four pairs of runs, by 2 to 11%.

95cb781 and 46a78cc ran in turn on one otherwise idle machine with 32 cores, each in a fresh cluster from `ledgerline up`, with 200,000 accounts and 20 events:

    ledgerline bench peak --connections 512 --seconds 10 URL...
    ledgerline bench hot --connections 512 --seconds 10 URL...

| commits a second | 95cb781 | 46a78cc | the medians' ratio |
|---|--:|--:|--:|
| peak | 12,778 / 13,035 / 13,338 / 13,512 | 12,313 / 12,238 / 12,603 / 12,834 | 0.94 |
| hot | 18,535 / 17,818 / 19,363 / 21,282 | 16,581 / 17,409 / 18,802 / 19,035 | 0.96 |

Every audit was clean. Halfway through the fixes, b8cf923 had ratios of 0.96 and 0.97, over the first four seconds of three runs each.

The runs were made as the first superuser, with no slot and no switch. So they do not show three costs, which have not been measured:
the round trip that [a prompt `REVOKE`](bugs/a-revoke-was-late-at-another-gateway.md) adds for other roles, [the trail](bugs/a-subscriber-is-sent-what-nobody-did.md) in entries,
and [the answers of switches](bugs/a-switch-stopped-all-commits.md).
