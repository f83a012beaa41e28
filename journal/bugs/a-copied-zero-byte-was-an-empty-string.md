# A copied zero byte was an empty string

## How it showed

`''::"char"::char = ''` was false, as in PostgreSQL. But it was true once the value had passed through a subquery or a table, and within `= ANY`.

## Cause

PostgreSQL casts the empty `"char"` to a zero byte. Here it stays empty, and the binder made up for that, or refused the value, only where it was a function's or an operator's argument.

## Fix

The cast itself now refuses the empty value with 0A000. The binder admits it where the answer is known to be right: in a comparison, in the few functions that stop at the byte, and as a statement's output.

The first try let a `character` value hold the byte, which would have needed no binder at all. It was given up because a zero byte ends a string in a key, and the reader of stored rows takes one for damage.

## Test

The last statements about `"char"` in the session's script `tests/stories/text_search/text_search.story`.
