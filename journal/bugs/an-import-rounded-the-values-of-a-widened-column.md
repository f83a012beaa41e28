# An import rounded the values of a widened column

Found by the tester of clients and connectors, a model. It is in 0.4.0.

**How it showed.** The source widened `numeric(6,2)` to `numeric`, or `timestamp(0)` to `timestamp`. The target rounded each new value, and showed rows that the source never had until the cut-over copied the table again.

**Cause.** Such a change rewrites nothing, so the importer went on. It ignored the types in the stream, and a `COPY` rounds with no error.

**Fix.** If the target's column has a length or a precision that the stream's does not, each batch's values are tried first. One that would change is an error, like one that overflows. The table is then set aside for the cut-over. We did not set it aside at the first change of type: following would stand still even if the operator made the same change in the target a moment later.

**What is left.** A value that only gains zeros, as `1.5` to `1.50`, passes. So does any value if the target's column has a domain, and the source's has another. The cut-over copies both again.

**Cost.** One query for each such column and batch, only while the two sides differ.

**Tests.** `import/an_import_shows_no_rounded_value_of_a_widened_column.py` and `import/an_import_follows_a_widened_column_while_its_values_fit.py`.
