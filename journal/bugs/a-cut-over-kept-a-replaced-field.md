# A cut-over kept the values of a replaced field

Found by the tester of clients and connectors, a model. It is in 0.4.0.

**How it showed.** During an import, the source dropped the last field of a composite type and added it again, which empties it in every row. `--cut-over --no-compare` opened the target with the old values.

**Cause.** The stream says nothing of this, and the dump stays the same. A table's fingerprint covered the labels of the enums within its columns' types, but not the fields of composites.

**Fix.** It now covers the number, name and type of each field, dropped ones too, at any depth of arrays, domains, ranges and composites. A table's row type counts as a composite. So the cut-over compares such a table, and copies it again.

**Cost.** An import that 0.4.0 began compares its tables with composite columns even under `--no-compare`. Without `--follow`, it starts its copy again if it has one.

**Test.** `import/no_compare_notices_a_replaced_field_of_a_composite_type.py`.
