# The cost of width

**The problem.** [The wide run](the-wide-run.md) kept 125 cores busy at any rate. Its 300 stores had 257,000 turns a second, at 126 µs each, for about 10 µs of work.
**The decision.** A node's line to its switch is a ring in shared memory, where writing and waking are separate steps. Whoever does not need a message yet is not woken for it.
