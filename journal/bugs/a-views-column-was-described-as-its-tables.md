# A view's column was described as its table's

Found by the tester of clients, a model.

**How it showed.** A result's description named the table below a view. So JDBC gave the wrong table's name, and called a column `NOT NULL` that the view's outer join makes NULL. 0.4.0 has it.

**Cause.** A view's column is its table's slot, or a copy of that, and the description gave the slot's origin.

**Fix.** A slot also knows the column of the outermost view that shows it, and a description prefers that.

**Test.** `queries/a_views_column_is_described_as_the_views.py`
