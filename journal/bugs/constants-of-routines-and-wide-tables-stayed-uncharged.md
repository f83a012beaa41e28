# The constants of routines and wide tables stayed uncharged

Found by a tester of earlier fixes, a model.

## How it showed

A role with no grant took a gateway to 800 MB of its 512.

## Cause

[The earlier fix](folded-constants-stayed-uncharged.md) allowed each table 64 times its weight, and did not cover routines' plans.

## Fix

Whatever outgrows 64 KB and eight times its weight comes out of 16 MB for each catalog. Beyond that it is not kept, and is made again for each plan or call. Domains' checks are still unbounded.

## Test

`tests/bugs/limits/constants_in_routines_and_wide_tables_count_against_their_roles_share.py`
