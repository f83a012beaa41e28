# Rare differences from PostgreSQL that stay

Twelve older reproductions in `tests/bugs/queries` are still marked. All their cases were read again, and those that fail only here were taken first. Five of those now run. None stores or returns a wrong value.

## What fails only here

| case | reproduction | why it stays |
|---|---|---|
| `RESTRICT` by the order of insertion | `a_restriction_sees_the_rows_in_the_order_of_their_insertion` | No fix is possible: that order is not stored |
| An overload that also fits a view's call | `rare_forms_of_supported_statements_are_not_refused` | No text could name the old function, so the view's dump would not restore. It is a documented 0A000 |
| A subquery that is spelt otherwise than its key | The same | Not tried. It needs subqueries to be compared by meaning. It is refused with 0A000 |
| A copy of a key of grouping sets that has a subquery | `a_rare_spelling_of_a_key_is_grouped` | [Now refused](bugs/a-subquerys-column-differed-from-its-cast.md), since PostgreSQL's totals are accidents |
| A function returns a row of another shape than it declares | `odd_rows_in_routines_are_taken_as_in_postgresql` | Not tried. Every caller trusts the declared shape |

## What fails only in PostgreSQL

Where a new definition could not be restored there, [several are now rejected](bugs/definitions-were-judged-otherwise.md). The rest were not tried again.

- `a_key_is_checked_before_a_later_rows_cascade`, `a_cascade_fails_where_postgresqls_does` and `the_rarest_statements_that_postgresql_rejects_are_rejected`: their docstrings and pages tell of checks that also failed statements which PostgreSQL runs.
- `malformed_parameters_…`, `rare_calls_and_spellings_…`, `an_outer_joins_column_of_using_…`, and what is left of `odd_keys_and_types_…`, `odd_rows_in_routines_…` and `the_rarest_whole_rows_…`: the answers are right, and a fix would only fail programs that work in 0.4.0.
