# A foreign key read a partition's wrong columns

## How it showed

Deleting a parent cascaded to another parent's children. A comparison of random statements with PostgreSQL 18 found it.

## Cause

A key names its parent's columns by their places, and an attached partition may have them elsewhere. `ATTACH` refused that, but a key that was made afterwards did not.

## Fix

It is refused with 0A000 in either order.

## Tests

In the session's `partitions.rs`.
