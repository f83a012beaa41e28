# An index missed a change of a search configuration that a standard body named

Found by [the generator of scenes](../a-generator-of-scenes.md), on 0.5.0.

## How it showed

An index was on a function whose body was `RETURN to_tsvector('words', title)::text`. After `ALTER TEXT SEARCH CONFIGURATION words DROP MAPPING FOR uint`, a search through the index missed rows that a scan found. It took one session.

## Cause and fix

The index was not rebuilt. We did not trace why, because the bug had gone by the time that the generator ran on newer code. By then an index's [dependencies came from its binding](../dependencies-from-the-binding.md), which is the likely fix.

## Test

`indexes/what_an_index_follows::an_index_follows_a_configuration_that_a_standard_body_names`, which fails on 0.5.0.
