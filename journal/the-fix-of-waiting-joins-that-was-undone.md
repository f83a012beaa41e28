# The fix of waiting joins that was undone

At PostgreSQL's READ COMMITTED, a statement that has waited for a row should keep the pairs that its joins had found, and test each again. Ours runs the joins anew, and so gives some changed rows new partners.

83c19a49 made the pairs as they were found, for `MERGE`, outer joins, subqueries and functions. f9304e7f, c254689e, 969412cc and dc377ad9 mended and widened it.
Of 702 statements behind a rival, 361 had differed from PostgreSQL 15, and 30 did with it. It closed twelve reproductions, ten of them of wrong answers.

| tester, a model | what the change had broken |
|---|---|
| The first | Three lost updates and a wrong answer. All were mended, and 1,111 random waits then showed nothing |
| The second | [Two](bugs/a-row-was-computed-from-another-rows-values.md) [more](bugs/a-subquery-beside-a-sorted-view-lost-an-update.md) that stored wrong values, one in plain use, and two wrong answers |

The second tester proposed mends of a few lines, which nobody built. There was no time for a third tester, and each so far had found lost updates that thousands of random cases had missed.
A lost update is worse than the old bugs, so all five commits were undone. Two separate parts stay: how a view's column is described, and a row that leaves its partitioned table.

All the tests stay. Those of the old bugs are marked, and those of the regressions hold, so a further attempt can begin with those commits and both sets.
