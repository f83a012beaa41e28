# Three small differences from PostgreSQL

| how it showed | cause | fix |
|---|---|---|
| `ts_lexize` gave `'aa`, `'aa'` and `a''` other English stems | Our rule for "added" took any doubled character for a doubled consonant, and counted a leading apostrophe as a letter | It skips the apostrophe, and knows Snowball's nine doubles |
| `COPY … (HEADER MATCH)` took an empty file | The header was checked only if there was a line | Data that ends before its header is an error |
| `''::"char"::char(3) = ''` was true, and `… \|\| 'x'` gave `x` | PostgreSQL makes a zero byte of it, which no string here can hold | Comparisons give PostgreSQL's answer. Any other function or operator that would see the byte fails with 0A000, and only for that value |

Looking for more of each kind found two. An empty file passed as binary `COPY` data. And of 1,400 words with apostrophes in each of 28 languages,
French ones such as `l'avion` kept their article. The parser splits words at apostrophes, so no stored vector changes.

A copy of the empty cast, in a table, a subquery's column or the result of `CASE`, is an ordinary empty string. So is the cast itself in `= ANY (array)`.

The tests are the last statements of `tests/stories/text_search/text_search.story`, `tests/stories/collations/own_letters.story`, and `copy_needs_the_header_that_it_is_to_check` in `session.rs`.
