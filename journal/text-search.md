# Text search

**Problem.** A marketplace's schema, and half of the other applications that could not move in, needed `tsvector`. Rows store stems, and applications store ranks,
so "nearly PostgreSQL's" would mean searches that silently miss rows after an import.

**Decision.** A crate of our own, `search`, with Snowball's stemmers from two pinned libraries. Of 1,509,428 words from Snowball's vocabularies, three got another stem than in PostgreSQL 18.
All three had an apostrophe at an end, and [have been mended](bugs/three-small-differences-from-postgresql.md).

## Stems

PostgreSQL 18 has Snowball as it was between releases 2.2 and 3.0, so no library agrees with it everywhere. Words that differ:

| | of | `rust-stemmers` 1.3 | `waken_snowball` (3.0) | taken |
|---|---|---|---|---|
| English | 29,290 | 7 | 24 | 2.2, and one rule: "added" |
| French | 20,667 | 79 | 33 | 2.2, and one rule: "l'avion" |
| German | 34,807 | 350 | 897 | 2.2, after respelling the word |
| Norwegian, Spanish | 48,647 | 0 | 11 | 2.2 |
| Swedish | 30,509 | 18 | 506 | 2.2, and one rule |
| Romanian | 22,570 | 3,085 | 0 | 3.0 |
| Russian | 49,634 | 112 | 0 | 3.0 |
| Turkish | 96,272 | 9,279 | 78 | 3.0, cut at an apostrophe |
| the other 20 | | | 0 | 3.0 |

Release 2.2 comes from `pagefind_stem` 0.2. `frostem` follows Snowball's newest, which is just what a stored stem must not do, so it was not measured.
Debian's `snowball-data` has no Estonian, so that was tried on Finnish words, which says little.

Stop words come from the crate `stop-words`, with a short file of PostgreSQL's differences. The table of `unaccent` is PostgreSQL's recorded answers: decomposition alone differed for 423 of 2,661 characters.

## Values

A vector and a query are bytes that sort as PostgreSQL's values do, so keys, sorts and storage needed no change. `citext` is a variant of `Value`, like `char(n)`, since it must hash and compare without its type at hand.
A dump names the schema of each of its operators. The first did not for `BETWEEN`, and PostgreSQL restored that check as one of `text` and rejected a row. Such a check is now refused.

## Comparisons

`scripts/compare-text-search`, seed 1, 2,000 calls of each of 19 kinds. The first run differed in three kinds:

- 665 vectors of JSON: a string without lexemes leaves no gap.
- 5 queries: an OR of stop words is as wide as its wider side.
- 7 ranks: with over six words, of which one is there both whole and as a prefix, PostgreSQL's answer depends on an unstable sort. That is refused.

In PostgreSQL's own scripts (`tstypes`, `tsearch`, `tsdicts`, and those of the three extensions) three values differ. Each is a phrase beyond position 16,383, where 18.6 wraps around, and the script names our answer as the right one.

The comparison of all functions with PostgreSQL 15 failed at first, on trigrams of "größe". Its server has the locale C, and the test had not told our side so.
