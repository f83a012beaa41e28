# A prepared parameter of a domain was cut short

Found by the tester of the fixes to SQL, a model.

## How it showed

After an unrelated `CREATE TABLE`, a prepared `$1::code` stored `GOLDFISH` as `GOLD`, where 22001 is due.

## Cause

Only a parameter without a type is read as the domain. When the statement was planned again, it had the type that the first plan had inferred.

## Fix

A prepared statement remembers those parameters, and gives them no type when it is planned again.

## Test

`domains/checks_and_casts::a_prepared_parameter_of_a_domain_is_not_cut_short`.
