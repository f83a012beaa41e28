# Values without types, and how we know that they are PostgreSQL's

A silently different answer is the worst bug that we can have, and there are hundreds of functions to get
wrong. The libraries that were tried beforehand wrap integers and divide decimals differently, so `types` is
our own, on `num-bigint`, `jiff` for zones and `regex-automata`.

## The shape

A `Value` is only a representation. A date, a timestamp, an OID and an enum's rank are all `Int`, and the
binder's `Type` says what one means. So comparing, hashing, keys and stored cells have a case for each of a
dozen representations and none for each of forty types. The price is that printing needs the type, and that
the wrong variant is a panic and not a compile error. No alternative was built.

Each function is one line of a table, such as `"round(numeric, int4?) numeric"`, and a closure. Because it is
a table, a test can walk it: every overload with every combination of awkward arguments, and every mix of
argument types to see which overload is chosen.

    cargo test --release --workspace --test conformance -- --nocapture

## What that found

Against PostgreSQL 15, in about 80 s:

| outcome | first run | now |
|---|---|---|
| same type and value, or same SQLSTATE | 508,041 | 534,792 |
| refused with 0A000 or 54000 | 12,696 | 12,213 |
| an error on one side only | 6,144 | 6,352 |
| another SQLSTATE | 2,441 | 2,407 |
| another value | 554 | 102, listed in the test |

Of the first 554, about 400 were the test's own fault: it had no catalog and no clock. The real ones were
things that I had been sure of. Arrays of several dimensions compare by their flattened elements. The
shortest text of a float is not unique, and PostgreSQL's is not Rust's. `min` keeps the last of two equal
numerics but the first of two equal `char(n)`. The 102 are `cbrt`'s last bit, trailing zeros of one power,
`to_char` of -0 and of overflowing floats, an access list's type, and places where PostgreSQL 15 overflows.
The errors on one side are mostly the same overflows, and arguments that PostgreSQL checks more strictly.

Before any comparison, the same walk found that a malformed interval looped for ever.

Fixed samples missed what random ones then found: 52 of 600 random regular expressions with a lazy quantifier
matched other text. In PostgreSQL the *first* quantifier makes the whole match longest or shortest. That is
now followed, and none of 600 differs. What a group captures inside a repetition still differs, in 14 of 600.

## Suites that nobody here wrote

| suite | tests | failed | why |
|---|---|---|---|
| Django 5.2, 35 of its apps | 3,544, 162 skipped | 92 errors and failures | 64 are one EXPLAIN test's options; 24 other features that we lack; 2 races that READ COMMITTED lets through get 40001; 1 relies on row order; 1 lost a collation that I had removed |
| SQLAlchemy 2.0's dialect suite | 1,606, 101 skipped | 4 | `WITH TIES`, a temporary table |

To get them started I switched off their use of collations, deferrable unique constraints, extensions,
temporary tables, materialized views, `timetz` and `pg_stat_activity`. Django cannot create one of its test
apps without `inet`, so we have that type.

The system tables were first computed anew for every scan. With 500 tables, SQLAlchemy's reflection took
34 s and `pg_dump -s` 11 s, in correlated subqueries. Computed once for each statement, they take 2.1 and 2.7 s
(one run each, on a machine with a load average over 100).
