# Options overrode a startup parameter

## Who found it

The tester of clients, a model.

## How it showed

A JDBC session had another time zone than on PostgreSQL.

## Cause

Settings were applied in the order of the message.

## Fix

The options are applied first.

## Test

`tests/bugs/transactions/a_startup_parameter_overrides_the_options.py`.
