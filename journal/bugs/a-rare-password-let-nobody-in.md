# A password of rare characters let nobody in

Found by the tester of outside assumptions, a model.

## How it showed

libpq could not log in with a password that had a character such as 🈚.

## Cause

The library's SASLprep looks for forbidden characters after normalizing. libpq behaves as if it looked before.

## Fix

We look before, with the library's tables.

## Tests

`tests/bugs/access/a_password_of_rare_characters_lets_its_role_in.py`.

## Cost

Such a password that was set earlier has to be set again.
