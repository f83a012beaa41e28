# Grants had no weight

Found by the tester of limits, a model.

## How it showed

A role took every gateway past its limit by granting 4,000 columns to 300 roles.

## Cause

Neither a role's share nor the cache of catalogs counted grants.

## Fix

Each grant weighs 32 bytes, which the object's owner is charged. Each weighing of the shares now goes through all grants.

## Test

`limits/grants_count_against_their_roles_share.py`.
