# An import changed the order of text without a word

## How it showed

A database that sorted by ICU was imported into one that sorts by code points, and the check said nothing. With the builtin provider, `lower()` differed.

## Cause

The check compared `datcollate` and `datctype`, which only the C library's provider goes by. It also took equal names for equal orders,
although the target gives `en_US.UTF-8` the order of ICU, and it did not look at named collations or at the encoding.

## Fix

`collations.rs` compares provider, locale, ICU's rules and encoding, for the database and for every collation that something depends on or that a routine names.
It also has both sides sort the same words and change their case. Samples alone would miss a rule such as `&w < q`, and names alone would miss a different case mapping under one name.
The report says which `CREATE DATABASE` comes closest.

It stays a remark and is no obstacle, because no target has exactly the C library's order, so most sources could never be imported.

## Tests

In `tests/bugs/import`: `an_import_says_when_an_icu_source_sorts_otherwise.py`, and `an_import_names_every_other_order_and_case_of_text.py` with 16 pairs of databases.

## A second reading

Eleven cases had glibc 2.36's `en_US`, `de_DE`, `sv_SE` and `tr_TR`, for databases and columns, in UTF-8, LATIN1 and SQL_ASCII. Each other order was reported, and so was the Turkish case mapping.
But the advice repeated the source's `de_DE.iso88591`, which the target refuses, and one remark named the same locale on both sides. The advice now names the language in UTF-8.
`an_import_advises_a_locale_that_the_target_takes.py` guards that with a renamed `C.utf8`, since a test machine may have no language installed.
