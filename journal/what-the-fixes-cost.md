# What the fixes cost

**The problem.** The fixes since 0.3 added work to the commit path: tenures on locks and in Raft's messages, a mark for each statement, a trail for each writer.
**The decision.** They stay, whatever they cost.
**The number.** About 18% of the on-sale's peak, and 13% of the hot row's rate, on fd00f39a.

95cb781 and 60753cf3 ran in turn on one otherwise idle machine with 32 cores, each in a fresh cluster from `ledgerline up`, with 200,000 accounts and 20 events:

    ledgerline bench peak --connections 512 --seconds 10 URL...
    ledgerline bench hot --connections 512 --seconds 10 URL...

| commits a second | 95cb781 | 60753cf3 | the medians' ratio |
|---|--:|--:|--:|
| peak | 11,552 / 13,046 / 13,588 / 13,492 | 11,897 / 11,904 / 12,076 / 12,047 | 0.90 |
| hot | 16,601 / 19,504 / 18,868 / 19,550 | 17,543 / 18,223 / 18,991 / 18,053 | 0.95 |

Every audit was clean. The host held up the first run of 95cb781. Earlier in the fixes, b8cf923 had ratios of 0.96 and 0.97, and 46a78cc 0.94 and 0.96.
Which fix costs how much has not been measured.

Later fixes made a gateway keep a copy of each check, so that it can [repeat a lost one](bugs/a-lost-check-waited-for-its-deadline.md). 7995be48 was therefore measured in the same way, with two gateways.
**That run shows neither a cost nor its absence.** The host was busy, and held up 95cb781 about three times as long as 7995be48. The ranges overlap, and every audit was clean.

| commits a second | 95cb781 | 7995be48 |
|---|--:|--:|
| peak | 6,034 / 6,391 / 5,636 | 8,015 / 7,622 / 5,127 |
| hot | 10,223 / 10,270 / 8,468 | 8,045 / 8,580 / 11,309 |

fd00f39a was measured in the same way, with two gateways, on a calm host. The ranges lie apart, and every audit was clean.

| commits a second | 95cb781 | fd00f39a | the medians' ratio |
|---|--:|--:|--:|
| peak | 9,597 / 10,053 / 9,255 / 10,266 | 8,117 / 7,937 / 8,123 / 7,606 | 0.82 |
| hot | 14,658 / 14,713 / 14,842 / 14,758 | 12,754 / 12,859 / 12,452 / 12,767 | 0.87 |

Its rates are lower than the first table's on both sides, so the machine or the setup differed. How much of the step from 0.90 to 0.82 is due to the later fixes is therefore not known.

The runs were made as the first superuser, with no slot and no switch. So they do not show three costs, which have not been measured:
the round trip that [a prompt `REVOKE`](bugs/a-revoke-was-late-at-another-gateway.md) adds for other roles, [the trail](bugs/a-subscriber-is-sent-what-nobody-did.md) in entries,
and [the answers of switches](bugs/a-switch-stopped-all-commits.md).
