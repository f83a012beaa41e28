# Search met changes of schema and the feed

An independent review tried text search, `citext` and inverted indexes against the older features, on 681fe0ad. The indexes were exact throughout. Four faults lay around them.

| How it showed | Cause | Fix | Test, in `tests/bugs` |
|---|---|---|---|
| A check or a partial index came to ignore case when its column became `citext` | The stored text was bound again, and found the new type's operators | Such an expression now reads the column as `text` | `stored/a_check_on_text_keeps_its_meaning…` |
| An update of only the case of a `citext` key was sent without the old key | Both spellings have one stored key, so the row had not moved | The old key is sent whenever a key's value is not identical, which covers `numeric` too | `feed/a_citext_key_that_changes_its_case…` |
| A column under a GIN index could become `text`, and the dump did not restore | A change of type did not look for the operator class again | It does, for every kind of index | `stored/a_change_of_type_that_a_gin_index…` |
| A generated `tsvector` column could not be added beside writers | An expression that names any object is not rewritten online, since the object could be dropped | A built-in configuration does not count. A user's own still does | `schema/a_generated_tsvector…` |

One difference is left. After a change to `citext`, PostgreSQL's stored `LIKE` or `~` probably ignores case, since that type has such operators with `text` on the right. Ours keeps its meaning. This was not compared.
