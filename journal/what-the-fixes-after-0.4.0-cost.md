# What the fixes after 0.4.0 cost

Each run is `peak` for 20 s on a fresh cluster, with 1,024 clients of an ordinary role and no gateway cache, on an otherwise idle machine of 32 cores. The two builds took turns. Only runs of one comparison shared a machine.

| build | commits a second, by run | µs of processor for a commit, by run |
|---|---|---|
| 088d0b04 | 17,023; 16,798; 16,894 | 1,019; 1,022; 1,015 |
| e406c6f3 | 16,394; 16,566; 16,636 | 1,071; 1,055; 1,062 |
| 088d0b04 again | 18,243; 17,724; 18,027 | 946; 985; 962 |
| 432bf1dd, which adds the fixes of rights | 17,613; 17,590; 17,493 | 1,005; 1,006; 1,002 |
| 088d0b04 a third time | 15,699; 15,560; 16,063 | 1,050; 1,062; 1,030 |
| 2b2d79ac, which adds journals' digests and more | 14,431; 15,086; 15,595 | 1,153; 1,123; 1,094 |
| 088d0b04 a fourth time, on a starved host | 5,775; 8,116; 14,442 | 1,842; 1,523; 1,097 |
| An early form of 5ebe79de, whose commits wait for a journal to have their cut | 7,675; 6,537; 14,882 | 1,576; 1,817; 1,141 |
| 088d0b04 a fifth time | 17,635; 16,620; 17,114 | 976; 1,027; 995 |
| a1e830b7, which has that wait, and no lease on rights | 16,107; 15,386; 16,094 | 1,087; 1,132; 1,096 |
| 088d0b04 a sixth time | 18,058; 14,209; 15,188 | 961; 1,110; 1,054 |
| 1140c650, with its own compiler's profile | 17,842; 13,992; 13,483 | 980; 1,094; 1,168 |
| 088d0b04 a seventh time | 16,757; 10,985; 14,306 | 1,002; 1,201; 1,076 |
| dc377ad9, with the later fixes and the profile of 1140c650 | 12,475; 10,460; 11,357 | 1,209; 1,308; 1,330 |

By the medians, 432bf1dd has 2.4% fewer commits, and each takes 4.5% more processor time. 2b2d79ac has 3.9% fewer, at 7.0% more, and its worst run had 8.1% fewer. a1e830b7 has 6.0% fewer, at 10.2% more, and its worst run had 10.1% fewer.
1140c650 has 7.9% fewer, at 3.8% more, and its worst run had 11.2% fewer. That comparison is noisy: its last four runs waited 33 to 56 s for their host. In the quiet first pair, it had 1.2% fewer, at 2.0% more.
**dc377ad9 has 20.6% fewer, at 21.6% more,** and its worst pair had 25.6% fewer. Its runs waited 69, 129 and 87 s for their host, and those of 088d0b04 waited 5, 133 and 42 s. In the one pair that waited alike, it had 4.8% fewer, at 8.9% more.
So the host may explain much of the difference, and the stale profile some, but neither was shown.
The fourth comparison says nothing: its machine waited for its host for up to 254 s of processor time in a run, against 2 to 12 s in the fifth. No single fix was timed. Up to a1e830b7 the compiler's profile was still that of 0.4.0, which may be a part of the cost.

An ordinary role's checkout takes 6.6 round trips in place of 4.4, by one run of each, since a write's count now waits for its rights. That hardly shows on one machine, and will between regions.
Since 5ebe79de [every commit takes one more](bugs/barely-later-journals-were-dropped-in-silence.md#cost), with a sync. A lone transaction in the simulator takes 12.7 ms in place of 10.0.
