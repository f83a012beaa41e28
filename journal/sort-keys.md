# Collations as sort keys

**Problem.** `'É' ILIKE 'é'` was false, so Redmine's search missed "Überweisung", and no database could be created with a language's order.
**Decision.** The binder wraps whatever is ordered in a function that gives its sort key. Nothing below the binder knows of collations, but for the code that makes an index's keys.
**The number.** No change to sorting, joins, spills, merges of scans, storage's filters or the checkers. Under the default locale, every plan is what it was.

## Why not a comparator

PostgreSQL hands each comparison its collation. Here a value carries no type, and `Ord`, `Hash` and the bytes of a key all agree, which is what lets storage
filter and rank rows, and a scan merge 256 buckets, without knowing SQL. A comparator would have had to reach every one of those, storage included.
We weighed that on paper only.

With deterministic collations, equality is still that of the bytes. So only `<`, `ORDER BY`, `min` and their kin need anything, and
`sort_key(a) < sort_key(b)` gives it to them. The price is that such a condition is not pushed down to storage.

A sort key is itself text: ICU's weights as characters, a separator, and the original. It needs no new type, breaks ties by bytes as PostgreSQL
does, and gives the original back to an index-only scan. An index encodes its collated columns through the same function, in the one place that all
lookups, foreign keys and `ON CONFLICT` get their keys from. The optimizer then has only to see that a limit or an order is in the index's collation.

Collations under which different strings are equal would need the same wrapping around every join, group and unique key. They are refused.

## The default

It was `C`, and is now `C.UTF-8`. Both sort by bytes, so keys and plans stay as they were. A language's order as the default would have made each text key three to four times as long,
for applications that mostly look text up by equality.

Unicode's classes make a regular expression's automaton hundreds of times larger, so ASCII text still gets the ASCII automaton. The lazy automaton cannot find
the boundaries of words in other alphabets. That is refused, where until now it gave the answer for the locale `C`.

## Stored keys depend on ICU's data

If the weights change, an index no longer finds its rows, as happens to PostgreSQL after an upgrade of the C library. Our data is compiled in, the
version is pinned, and a test holds one key to its bytes.
