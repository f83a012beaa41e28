# A stranger dropped columns by an extension that was not there

## How it showed

`DROP SCHEMA` took an extension along, even without `CASCADE`, and left the defaults, generated columns and views that used it. Their table could no longer be written.
A role with no grant could then drop them all, with `DROP EXTENSION IF EXISTS … CASCADE`.

## Cause

An extension is a part of its schema, and not an object in it, so the schema seemed empty. And the right to cascade follows from owning the schema that loses the extension. Where there was none, nobody was asked.

## Fix

An extension depends on its schema, and what uses it goes with it. A missing extension is skipped, and nothing cascades.

## Tests

`tests/stories/privileges/owners_and_grants.story::dropping_a_missing_extension_drops_nothing`.

## Attempts to break it

A second review dropped a schema whose extension was used by a check and an index, rolled that back, and dropped a missing and a present extension together. All went as in PostgreSQL.

## Cost

None.
