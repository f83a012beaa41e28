# What the fixes of 0.5 cost a checkout

**The question.** The fixes of wrong answers added marks to locks, a cut ahead of each append, and digests in cuts. None was meant to add a round trip or noticeable processor time to the benchmark's checkout.

**The method.** `peak` for 20 s with 1,024 clients, as an ordinary role and without the gateway's cache, on a fresh cluster on one machine of 32 cores that ran nothing else. The two builds ran in turn, both from `make build`. Every audit was clean.
"Withheld" is how long the machine's processors waited for their host during the whole 46 s of a run.

| run | build | commits/s | µs a commit | withheld, s |
|--:|---|--:|--:|--:|
| 1 | da644a2b | 13,542 | 1,080 | 98 |
| 2 | 415d031b | 12,320 | 1,189 | 95 |
| 3 | da644a2b | 16,699 | 991 | 5 |
| 4 | 415d031b | 9,270 | 1,433 | 151 |
| 5 | da644a2b | 7,623 | 1,519 | 225 |
| 6 | 415d031b | 15,667 | 1,081 | 26 |

The medians are 1,080 and 1,189 µs, so the new build is 10% dearer, which is inside the old one's range. The time follows what the host withheld. Where that was alike, in runs 1 and 2, the new build is 10% dearer too, and in the two calm runs 9%.
So there is probably a real cost of 5 to 10%. It has not been traced to a fix. The compiler's profile predates all of them, and a changed function is compiled without it.
