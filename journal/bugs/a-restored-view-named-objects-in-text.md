# A restored view kept the names of objects as text

## How it showed

In a view from a backup of 0.3, a literal such as `'mood'::regtype` broke when its type was renamed.

## Cause

Only a session could read such a literal, and there is none while a catalog is converted.

## Fix

The binder reads it by the catalog that is being converted.

## Tests

- tests/bugs/stored/a_restored_view_follows_a_renamed_type.py

## Attempts to break it

A second review moved the type to another schema, and tried to drop it. The view followed, and the drop was refused.

## Cost

None.
