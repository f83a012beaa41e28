# A member of a group saw a state that the database never had

## How it showed

A buyer saw 41 sold at the price 7, although a reader had seen the price 8 with 40 sold. The tester of transactions, a model, found it in 0.5.0.

## Cause

A follower reads the leader's snapshot with the earlier members' writes on top. Those take effect at the group's commit, after whatever else has committed meanwhile, and nothing validated the follower's reads.

## Fix

The first follower makes the group's transaction serializable.

## Tests

`a_follower_sees_a_state_that_the_database_has_had` in `crates/sql/session/tests/groups.rs`, and `tests/bugs/locks/a_member_of_a_group_sees_a_state_that_the_database_has_had.py`.

## Cost

The members run again alone if something that they have read changes before their commit. [What the shortcuts earn](../what-the-shortcuts-earn.md) has the rates.
