# An import mixed up columns of one name

Found by the tester of clients and connectors, a model. It is in 0.4.0.

**How it showed.** The source swapped the names of two columns, or dropped a column and added it again. The target showed old rows with the former column's values beside new rows, until the cut-over. If the names were swapped back, `--cut-over --no-compare` kept the wrong values for good.

**Cause.** The stream's columns are matched by name, and neither change rewrites the table.

**Fix.** The target keeps the source's number for each column's name, beside the table's file. If a name gets another number, the table is set aside. A name that the source has given up is remembered until the target lacks it too, so a name that both sides give up can be used again. A swap that is undone leaves no trace in the catalog, but the stream lists columns by number, so their order there is checked too.

**What is left.** An import that 0.4.0 began knows the numbers only from its first commit under this release.

**Cost.** The check before each of the importer's commits reads the columns' names too. Following stands still after a swap even if both sides make it, since the importer cannot tell which rows the target took before its own.

**Tests.** `import/an_import_shows_no_values_of_a_column_under_anothers_name.py` and `import/an_import_follows_a_name_that_both_sides_give_to_a_new_column.py`.
