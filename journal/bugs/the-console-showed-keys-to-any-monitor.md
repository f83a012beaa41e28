# The console showed the keys of rows to any member of `pg_monitor`

The manual of 0.5.0 admitted it, and a model that read the manual listed it as a hole. Class S3.

**How it showed.** The hottest rows, the awaited locks, their warnings and the metrics all had primary keys, whatever the visitor's privileges on those tables.

**Fix.** Only a superuser sees keys. Anybody else sees the table's name. To judge each table by the visitor's privileges would need every database's catalog in the console, which must also work while the cluster cannot be read.

**What is left.** While the cluster cannot be read, a console still goes by the roles and passwords that it read last. Nobody can change those meanwhile, unless it is only this console that is cut off.

**Test.** `access/the_console_shows_the_keys_of_rows_only_to_superusers.py`.
