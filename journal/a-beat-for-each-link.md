# A beat for each link

## The question for real machines

Which of a link's traffic should wait for its beat, how long should the beat be, and should Raft go through the switch?
One machine cannot tell: its packets cost a tenth of theirs, and its threads wake in microseconds where theirs take 0.4 ms.
The smallest cluster that can has the target's density on each machine (17 storage processes, 16 followers) and 16 busy peers: 160 cores for about 25 minutes.
