# Keywords of later PostgreSQL versions could not be names

Found by the tester of outside assumptions, a model.

## How it showed

A parameter called `json` was a syntax error, and `E'\v'` was another string than in PostgreSQL 15.

## Cause

The parser is that of PostgreSQL 18.

## Fix

`parser/src/version_15.rs` removes that escape. After a syntax error it quotes the later keywords, and tries once more. The importer's own parsing of a dump is unchanged.

## Tests

`tests/bugs/queries/postgresql_15s_words_and_strings_are_read_as_there.py`.
