# A change of schema outlives its author's membership

Found by the tester of the fixes before, a model.

## How it showed

After `RESET ROLE`, `CREATE USER … SUPERUSER` commits although the membership was revoked. In the first superuser's session it also commits after the role's demotion.

## Cause

[The check of each author](a-commit-asked-about-the-wrong-role.md) had three gaps. The fixer, a model, found the last.

- It remembered the role, but not how the session had become it.
- The first superuser is spared every review of rights, and after `RESET ROLE` the commit took the session for that.
- It compared the newest catalog with the snapshot's. A snapshot that moved past the loss hid it. Under PostgreSQL's READ COMMITTED, a `SELECT 1` was enough.

## Fix

`rights/authors.rs` keeps each author's whole identity, and the committed catalog by which the last change was judged. The commit reviews the rights if any author can lose one.
Once the snapshot is past a loss, the next statement fails too. The first version asked only at the commit, and a demoted superuser at READ COMMITTED went on reading by her own open `GRANT`.

A transaction that has changed only temporary objects is still judged from its present snapshot. Applications at READ COMMITTED make those in ordinary work, and do not retry.
Rights on a dropped object are no loss, since the sweep that removes them would otherwise fail a long migration.

## Cost

A round trip at the `COMMIT` of the first superuser's change under another role. A migration at READ COMMITTED now gets the documented 40001 whenever its role loses a right.

## Test

`privileges/revokes_in_open_transactions::a_change_of_schema_does_not_outlive_the_right_to_its_role` and `privileges/revokes_in_open_transactions::a_change_of_schema_does_not_outlive_its_right_when_its_snapshot_moves`.
