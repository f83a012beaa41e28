# One index in memory

**Problem.** Storage took 277 µs of a commit's 1,536, against a floor of 62. Every row went into a cache and into RocksDB's memtable, and a snapshot for each epoch forbade batching.
**Decision.** One multi-version tree is both cache and write buffer. It reaches RocksDB as sorted files, and the versions between two flushes go to a scratch file.
**The number.** Storage's time fell from 0.31 of the gateway's to between 0.16 and 0.19.
