# A text search configuration ignored its schema and its owner

## How it showed

A role without `USAGE` on a schema could name a configuration there, and a role that owned one could be dropped.

## Cause

A configuration is stored within its schema and is no object of the catalog, so neither the check of names nor the roles' lists of what they own knew of it.

## Fix

Each lookup by name asks for `USAGE`. Stored SQL goes by oid and asks for nothing, as in PostgreSQL. An object now says which roles its definition names.
`DROP ROLE` looks at those of all databases, and a change that names a role conflicts with dropping it.
