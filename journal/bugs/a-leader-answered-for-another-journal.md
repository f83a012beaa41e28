# A leader answered a question about another journal

Found by a model that read the code. It is in 0.5.0. Class S1. It has not been shown on real processes.

**Cause.** After a start of the whole cluster, the sequencer asks each journal what it has beyond the last cut. It sends every such question to the replicas that are being replaced too, since it no longer knows their journal.
The question named no journal. So such a replica, if it still led, searched its own log from another journal's position, and answered for its own. It could miss the entry which shows that the sequencer has forgotten commits.
That takes a start from old disks during the replacement of a journal's leader.

**Fix.** From version 11 on the question names its journal, and no other's leader answers.

**Test.** `a_leader_answers_no_question_about_another_journals_entries` in the journal's stories.
