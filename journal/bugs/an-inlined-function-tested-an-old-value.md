# An inlined function tested an old value

Found by the developer who fixed routines and domains, a model. No release has the bug.

**How it showed.** An immutable function in SQL that returns its argument failed for a stored value that is older than its domain's `NOT VALID` check.

**Cause.** The result of every inlined call entered its domain anew. A call that is not inlined asks where the value comes from.

**Fix.** Inlining asks that too. The body is still bound without its parameters' domains, so no index computes other keys.

**Cost.** None.

**Test.** `routines/loops_and_handlers::rare_returns_and_drops_go_as_in_postgresql`
