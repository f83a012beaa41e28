# COPY read three bytes as the web does

Found by the tester of outside assumptions, a model.

## How it showed

KOI8U's 0xAE and 0xBE became letters, and WIN1255 took 0xCA.

## Cause

The library's tables are those of the web's standard.

## Fix

The three bytes are listed as exceptions.

## Tests

`tests/bugs/queries/copy_reads_each_byte_of_an_encoding_as_postgresql_does.py`.
