# Operands were counted as levels of nesting

## How it showed

A default that was a sum of 2,000 terms failed with 54001, as did any longer sum, although about 4,000 levels are promised. It was the same in 0.3.

## Cause

Before a long text is parsed, its depth is estimated from its tokens. Each operand counted as a level, beside each operator.

## Fix

Constants, parameters and names that call nothing count for none.

## Tests

- `a_stored_sum_may_have_as_many_terms_as_there_may_be_levels`, in crates/sql/session/tests/session.rs

## Attempts to break it

A second review chained 19 kinds of operator, cast, join and subscript up to 100,000 times. None overflowed the stack. The test of nesting has only gained a depth.
A name with a dot in it, or one that is also a keyword, still counts as a level.

## Cost

None.
