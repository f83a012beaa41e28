# A watcher overtook a commit

## How it showed

After [an earlier fix](a-large-write-came-as-its-net-effect.md):

- Making a slot hung, if its transaction had locked a row that a commit was waiting for.
- A gateway that was paused while a slot was made then committed without a trail. An update of a key came as a delete and an insert.
- So did a large write if its table was published during its commit, or was new and published by `FOR ALL TABLES`, or if its publication was missing.
- A huge write failed with 40001 for the sake of a new slot, although that slot was waiting for it and would never have sent it.

## Cause

A commit looked for watchers before its attempts, and not as a part of them. A new slot made up for that by asking the gateways, and waiting.

## Fix

A database's first slot of each kind starts a generation. By the verdict rule, no attempt that was made without knowing of the slot commits after it. The next attempt has its trail,
or fails with 40001 if it has given that up. So a slot asks nobody and waits for no commit. It still waits for older loads, and these now pay no heed to it.

Whoever adds a table, a schema or a database to a publication touches a key named after that. A commit that has given up a table requires the three keys that would publish it.

A slot remembers the publications that its consumer last asked for, or those that there were when it was made. While one is missing, a table is rewritten only if one commit cannot hold its changes.

A write from before its publication has [a page of its own](a-write-from-before-its-publication-came-as-its-net-effect.md).
Storage cannot confirm a key that is only touched. So a large commit whose checkers have forgotten its snapshot is not read again, but commits as a load does, which compares two catalogs.

## Tests

In tests/bugs/feed: `a_slot_is_made_by_whoever_holds_up_a_commit`, `a_gateway_that_slept_through_a_new_slot_says_what_it_did` and `a_large_write_while_its_publication_is_missing_comes_as_it_was`.
In the session's `replication`: the five from `a_commit_that_a_new_slot_overtakes_is_sent_as_it_was_or_fails` on. That one replaces a test which expected the slot to wait.

## Attempts to break it

This page once said that a net effect is sent if a table is published just as a large commit finds that the checkers have forgotten its snapshot. A second review tried to force that, and could not:
`a_large_commit_whose_checkers_are_lost_sends_no_net_effect_whenever_its_table_is_published` holds such a commit still every 0.7 ms, and publishes its table there. It fails with 40001, or comes first and is not sent.

## Cost

The first slot makes every commit that is under way try again, in all databases. A large commit that a slot of `test_decoding` overtakes fails with 40001, where the slot waited for it.
A slot has another stored form, with up to 64 names.
A commit that has given up a table always reads the newest catalog, and has three more ranges checked for each such table. Other commits are no longer listed while they are under way.
