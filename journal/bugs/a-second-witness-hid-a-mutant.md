# A second witness hid a mutant

Found by a run of the mutants. It was a gap in the tests, and no bug of the product.

**How it showed.** "A journal does not compare a tail's digest" survived its story.

**Cause.** The story is older than [the sequencer's own comparison of digests](a-refilled-journal-outlasted-its-witnesses.md), which now raises the same alarm there. The tail's digest is still needed when the reports of the refilled position are lost.

**Fix and test.** The mutant now goes by `a_refilled_journal_is_noticed_by_a_tail_alone`. That story loses those reports, checks that no alarm comes without the routers, and then lets them go on. It fails if the comparison is taken out.
