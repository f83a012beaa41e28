# An imported role turned off foreign keys in every database

Found by the tester of clients, a model. It is in 0.5.0. Class S3.

**How it showed.** The source's loader had `session_replication_role = replica` as its default. After the import it wrote orphans into another database of the cluster.

**Cause.** The import gave each of a role's settings for the whole cluster, as the target's superuser.

**Fix.** A setting is given only `IN DATABASE` the target, unless the source says that anybody may change it.

**Test.** `import/an_imported_role_turns_off_no_foreign_key_of_another_database.py`.
