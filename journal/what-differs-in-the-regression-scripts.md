# What differs in the regression scripts of 0.4's features

[The release of 0.4](the-release-of-0.4.md) counted 264 statements that differ from PostgreSQL 18, and named neither them nor its 23 scripts. So that run cannot be repeated. This one took 23 scripts for the same features from the branch of version 15, and ran them against PostgreSQL 15, just after b4cb9d55:

    create_table insert update indexing hash_part partition_aggregate partition_prune partition_join partition_info matview
    constraints foreign_key insert_conflict triggers tstypes tsearch tsdicts create_procedure create_function_sql inet collate copy2 publication

Of 8,456 statements, 6,915 agree, 457 are refused, 517 depend on a refusal, and 413 cannot be compared. A model read the other 154, and labelled them. None returns or stores a wrong value of a user's table.

| verdict | count | what they are |
|---|---|---|
| Another answer | 15 | Nine are plans. Three are phrases at position 16,383, for which the script expects our answer. Two headlines and a count agree with PostgreSQL 18 |
| Fails only in PostgreSQL | 36 | Twelve are on publications, nearly all writes of a table without a key, which is published here with a full identity. Six are internal errors of that build. Four drop a partition that a foreign key refers to and no row does. One is a DELETE whose trigger changes its other rows, which depends on their order. The rest are rare definitions and options |
| Fails only here | 18 | Eleven follow from a failed or partial index of a partition, which PostgreSQL keeps. Two follow from a PREPARE that failed. The others are a partition key that is a whole row, a table called `excluded`, a replaced trigger of a partition, a publication's new owner, and a role whose default privileges were revoked and granted again |
| The catalog | 30 | Parentheses and layout of definitions, those same indexes, `relhassubclass` of an index, PostgreSQL's internal triggers and constraints, an invented name, and the functions of search's parsers |
| Another code | 55 | Both refuse the statement |

The scripts on rights and row security were left out, since they are an outside security set.

## Against version 18

The same 23 scripts, as of 18.3, were run against PostgreSQL 18.6 on a63ecfa0. Of 8,789 statements 172 differ, so the release's 12,716 must have included other scripts. A model read all 172. None returns or stores a wrong value of a user's table.

| verdict | count | beside the kinds above |
|---|---|---|
| Another answer | 11 | Nine plans, and two types of a catalog's column |
| Fails only in PostgreSQL | 31 | Names of `NOT NULL` constraints, and options of partitioned tables |
| Fails only here | 27 | Sixteen use what is newer than version 15, such as `conenforced` and `100_000` |
| The catalog | 37 | A partition's own `NOT VALID` foreign key stays beside the inherited one |
| Another code | 66 | `RESTRICT` has a code of its own there |
