# Storage on real machines

## The questions, written before each cluster was borrowed

1. **Where do storage's 660 to 850 µs of a commit go on 32 machines?** One machine shows about 250, and no profiler has run on a fleet. How much of it is misses, and how much is having 50 stores on a machine?
   The smallest cluster that tells is the one on which the figure was taken, since its two trios each carry a hot trio's share of the target when 55,000 commits a second are offered.
2. **What does a cold store spend on a fan's list of orders, from a real disk, and what does a hot one spend over 100 million seats?** The earlier rehearsals had no profiler. Three cold trios that are as full as at 3 TB, and one hot trio, can tell.
