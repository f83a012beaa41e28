# An index on a safe cast missed a new label

Found by the tester of schema changes, a model.

## How it showed

After `ALTER TYPE … ADD VALUE`, an index on a function that catches a failed cast to the enum gave wrong rows, and later XX001. A change of a domain did the same.

## Cause

`compute_alike` passed over whatever only decides whether a step fails. Under a handler, a failure is a value.

## Fix

Below `Op::Catch`, and in the bodies and domains within it, labels and domains' constraints count. Such an index is rebuilt for each new label.

## Test

`indexes/what_an_index_follows::an_index_on_a_safe_cast_follows_its_type`.
