# Short statements

**Problem.** The gateway took 885 of a commit's 1,536 µs, against a floor of 181. A read by key ran 66,000 instructions, and a checkout 467,000.
**Decision.** Lower short queries to flat stages, run a lone one without a transaction, and take Bind, Execute and Sync as one exchange. Keep one control flow for everything in a transaction, and make that cheap.
