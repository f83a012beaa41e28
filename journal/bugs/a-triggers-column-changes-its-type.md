# A column that a trigger names could change its type

`ALTER COLUMN … TYPE` bound a trigger's `WHEN` again for the new type, as it does a check, so the trigger could come to fire for other rows. PostgreSQL refuses that with 0A000, for `UPDATE OF` too.
Now we do as well, by the same test that decides whether dropping the column takes the trigger along.
