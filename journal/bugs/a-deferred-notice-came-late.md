# A deferred trigger's notice came with a later statement

## Who found it

The tester of clients, a model.

## How it showed

Behind a pooler it could reach another client.

## Cause

The commit at a Sync sent no notices.

## Fix

It sends them.

## Test

`tests/bugs/transactions/a_deferred_triggers_notice_comes_with_its_own_pipeline.py`.
