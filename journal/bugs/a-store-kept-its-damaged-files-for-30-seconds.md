# A store kept its damaged files for longer than a seed allows

**Open.** Found by the fixer of the cluster, a model, among 1,100 fresh storms: `simulator -s storm 2042126506` at ff86f85e.

It fails with "these never get rid of their damage: [n15]". The store is current, but not ready. No loss or wrong answer was reported.

The seed fails in the same way with a build from before 94f4c278, and no store is told to skip in it. There was no time to find the cause, so it has no fix and no test but the seed.
