# Open: statistics views show NULL for what is not kept

## How it shows

`SELECT *` and whole rows of `pg_stat_activity`, `pg_stat_user_tables`, `pg_locks` and other views have NULL in columns such as `idx_scan`, `backend_xid` and `waitstart`, and `relpages` is zero. A reviewer, a model, listed it as a wrong answer of 0.5.0.

## Cause

Ledgerline keeps no such counts. A query that [names one is refused](../a-catalog-that-tells-the-truth.md), but `*` has to show something.

## What was weighed

None of these has been built, so this is no failed attempt, and the bug is still owed one.

| way out | what stands against it |
|---|---|
| Refuse `*` and whole rows | It breaks `SELECT * FROM pg_stat_activity` and postgres_exporter, which the manual of 0.5.0 says work |
| Leave the columns out of `*` | It breaks any tool that reads them by name or by place, and changes the shape of stored views |
| Count scans and writes for each table and index, and add them up in a survey | The only true fix. It is work on every statement, the counts would be lost with their gateway, and it is a new feature |
| Give `waitstart` and `backend_xid` their values | Both need a new form of the survey's answer. A transaction's id has 19 digits, and does not fit the column's type |
| Work `relpages` out from the estimate of the table's size | `pg_dump` and every ORM read `pg_class`, and each read would then ask storage about every table |

## Test

The story `a_whole_row_of_a_statistics_view_has_no_false_null`, which is marked.
