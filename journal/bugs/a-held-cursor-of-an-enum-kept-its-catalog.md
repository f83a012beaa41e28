# A held cursor of an enum kept its catalog

Found by a tester of [the earlier fix](a-held-cursor-kept-its-catalog.md), a model.

**How it showed.** 350 idle connections took a gateway past its 512 MB, if each had a `WITH HOLD` cursor with a column of an enum.

**Cause.** `FETCH` loaded no catalog, so the session had to keep its last one in order to print labels and names.

**Fix.** Such a fetch loads the catalog, as preparing a statement does, so a held cursor keeps none. The peak is now 98 MB. As in PostgreSQL, a renamed label shows at once.
We rejected printing the rows at the commit, since the format and the settings are those of the fetch.

**Cost.** Such a fetch waits for a snapshot, unless its transaction has one.

**Tests.** `a_held_cursor_of_an_enum_keeps_no_old_catalog.py` and `a_held_cursor_names_its_values_after_many_changes_of_schema.py`, in `tests/bugs/limits`.
