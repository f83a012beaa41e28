# An access list was text, and an empty "char" was padded

## How it showed

`relacl`, its kin and `acldefault` had the type `text[]`, where PostgreSQL has `aclitem[]`. And `''::"char"::char(3)` printed as three spaces, where PostgreSQL prints nothing.

## Cause

There was no type `aclitem`. PostgreSQL casts the empty `"char"` to a zero byte and pads after that, but its output ends at the zero.

## Fix

- `aclitem` is a type, with `=`, `@>` and `aclexplode`. A value is its canonical text, which quotes a role's name by PostgreSQL's rule for this type.
- A view that was stored earlier may use its lists as text, as in `relacl[1] LIKE 'clerk=%'`. So stored SQL notes that it has seen `aclitem[]`, and without that note it goes on seeing `text[]`.
  An implicit cast to text was considered instead. It would not have saved `relacl @> ARRAY['…']`, nor the types of a view's columns.
- The empty `"char"` is not padded.

Two exotic differences remain. An `aclitem` that is copied into a table keeps its roles' names through a rename, since it has no oids.
And no text here can hold a zero byte, so it is missing from a stored or selected copy of that cast. [Comparisons and functions](three-small-differences-from-postgresql.md) of the cast itself were mended later.

## Tests

`tests/stories/expressions/rejected_statements.story::a_few_rare_values_have_postgresqls_type_and_length`, and the story `tests/stories/privileges/access_lists.story` with PostgreSQL 15's answers.
The comparison of all casts with PostgreSQL's no longer excuses either case.

## Cost

A query or a routine that treats a list's items as text now needs a cast, as in PostgreSQL.

## A second reading

Views and a table that e0bd83f0 had made from access lists still answered in place. A dump of such a view needs the cast that the changelog names.
Twelve uses of lists agreed with PostgreSQL 15, except in the order of the items, and in that lists can be sorted here. The missing zero byte also shows in `=` and `||`.
`octet_length` of the cast to `char(3)` is 4 in PostgreSQL, so e0bd83f0's 3 differed too.

## The length

`octet_length` of the cast gave 0. The binder knows the chain of casts, so it now gives PostgreSQL 18's count for an empty value: the zero byte, and a whole length of padding for each cast.
The last statement of `tests/stories/text_search/text_search.story` has the four cases.
