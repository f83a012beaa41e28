# A cheap miss

**Problem.** Storage fills first in the sale. A read that missed a store's index cost twenty times a hit, and compaction took 200 µs of each commit.
