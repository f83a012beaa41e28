//! One checker, told stories. Transactions are letters, and an earlier letter is older. Capitals are at a second gateway.
//!
//! | step | meaning |
//! |---|---|
//! | `check a@10 write:x read:y scan:p-t add:c:-2:5:2` | snapshot 10; the delta is −2, `c` was 5, and must be at least 2 |
//! | `check a@10 table:-1` | reads the whole of the table before the one that has all those keys |
//! | `check a@10 scan:p-t:7 put:q:8` | reads the rows that hold 7, and shows that it leaves 8 in `q` |
//! | `refresh a@10 11 scan:p-t` | asks whether it may move to epoch 11 |
//! | `claim a@10 x` | `share` and `poll` are the shared and the impatient kinds |
//! | `return a@10 x` | the lock request of one that has seen a change already; with `hurry`, it holds a contested row |
//! | `pass a@10 x` | a shared lock request that may pass waiters; `barge` may pass the holder too |
//! | `lock a@10 x` | a lock request that carries a check of its row |
//! | `hint a@10 x` | a lock request that no client has asked for; `try` is one that will not wait, and `pick` is `SKIP LOCKED` |
//! | `holds a@8 x` | asks whether it has held `x` since lease id 8, which is the first |
//! | `escalate a@10` | asks for the whole table, and `relent a` gives just that back |
//! | `foresee a@10 write:x` | a check that is sent before COMMIT |
//! | `overtaken a` | a release that was sent before the transaction's last lock request |
//! | `revise a@10 write:x` | a check of a higher revision than `check` has |
//! | `check a@10 allow:c:-2:2` | room to take up to 2 from `c`, which must be at least 2 |
//! | `preview b a x y` | `a` answers that its entry, which `b` waits for, replaces `x` and `y` |
//! | `resize p` | the checker's partition now has just the keys before `p` |
//! | `cede p` | the same, and another checker has the rest; with `inherit` they come back, since that is hard to reach |
//! | `transfer a x` | that other checker says that `a` held `x` |
//! | `vouch a` | the gateway answers that news, and `renew a` renews its lease |
//! | `miss` | a later generation leaves the partitions as they are, and the checker has missed one in between |
//! | `prepare z` | it may be about to get those before `z` |
//! | `cut 11 a b` | the stream reaches epoch 11, in which these attempts commit |
//!
//! `b turn at 11 +x` is news of a change: `b` has its turn if it moves to epoch 11, and is sent the row `x`.
//! Every attempt's deadline is epoch 100. Requests for previews are shown only in stories that have previews.

use checker::{Checker, Config};
use protocol::message::append::Appended;
use protocol::message::check::*;
use protocol::message::load::Partitioning;
use protocol::message::stream::{Batch, FromRouter, Progress, ToRouter};
use protocol::row::{self, Cell, Columns, Delta, Filter, Test};
use protocol::*;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

#[test]
fn the_first_committer_wins() {
    check(
        "
        check a@10 write:x      => a granted
        cut 11 a                =>
        check b@10 write:x      => b changed x
        check c@11 write:x      => c granted
    ",
    );
}

#[test]
fn an_early_check_waits_for_the_stream_only_if_that_may_bring_a_rival_or_it_has_read_a_counter() {
    check(
        "
        check d@10 write:x          => d granted
        foresee a@11 write:y        => a granted
        foresee b@11 write:x        =>
        foresee c@11 add:c:-2:5:2   =>
        cut 11 d                    => b granted, c granted
    ",
    );
}

#[test]
fn a_filtered_range_meets_only_writes_that_may_match() {
    check(
        "
        check a@10 scan:p-t:7 put:p:7   => a granted
        check b@10 scan:p-t:8 put:q:8   => b granted
        check c@10 put:r:7              => c pending r
        check d@10 write:r              => d pending r
        check e@10 scan:p-t:8           => e pending q
        cut 11 a b                      =>
        check f@10 scan:p-t:8           => f changed q
        check g@10 scan:p-t:9           => g granted
    ",
    );
}

#[test]
fn a_refresh_is_not_judged_by_a_row_that_came_after_its_epoch() {
    check(
        "
        check a@10 put:p:7          => a granted
        cut 11 a                    =>
        check b@11 put:p:8 put:q:9  => b granted
        cut 12 b                    =>
        refresh c@10 11 scan:p-t:7  => c may not move
        refresh c@10 11 scan:q-t:9  => c may move
        refresh c@10 12 scan:p-t:7  => c may move
    ",
    );
}

#[test]
fn others_are_judged_while_the_keys_of_a_huge_attempt_are_looked_up() {
    World::new(Config { huge_keys: 2, ..Config::default() }).tell(
        "
        check a@10 write:p write:q read:r write:s write:t   =>
        check b@10 write:x                                  => b granted
        check a@10 write:p write:q read:r write:s write:t   => a granted
        cut 11 a b                                          =>
        check c@10 write:t                                  => c changed t
        check d@10 write:r                                  => d granted
    ",
    );
}

#[test]
fn only_the_older_of_two_rivals_waits() {
    check(
        "
        check b@10 write:x      => b granted
        check c@10 write:x      => c pending x
        check a@10 write:x      =>
        abandon b               => a granted
    ",
    );
}

#[test]
fn holders_of_contested_rows_take_every_second_turn() {
    check(
        "
        claim a@10 x            => a turn
        claim b@10 x            =>
        claim c@10 x            =>
        claim d@10 x            =>
        hurry e@10 x            =>
        hurry f@10 x            =>
        release a               => b turn
        release b               => e turn
        release e               => c turn
        release c               => f turn
        release f               => d turn
    ",
    );
}

#[test]
fn a_waiter_far_back_hears_of_a_change_only_if_it_is_new_or_comes_near() {
    check(
        "
        claim a@10 x            => a turn
        check a@10 write:x      => a granted
        return b@10 x           =>
        return c@10 x           =>
        return d@10 x           =>
        return e@10 x           =>
        return f@10 x           =>
        return g@10 x           =>
        return h@10 x           =>
        claim i@10 x            =>
        cut 11 a                => b turn at 11 +x, i changed at 11 +x
        cut 200                 =>
        release c               => d changed at 200 +x, e changed at 200 +x, f changed at 200 +x, g changed at 200 +x
    ",
    );
}

#[test]
fn an_intent_lasts_until_its_deadline() {
    check(
        "
        check a@10 write:x      => a granted
        cut 99                  =>
        claim b@99 x            =>
        cut 100                 => b turn
    ",
    );
}

#[test]
fn a_check_that_comes_with_a_lock_request_is_given_more_time_only_for_its_wait() {
    check(
        "
        cut 90                  =>
        lock a@10 x             => a turn, a granted
        lock b@10 x             => b claimed x
        release a               =>
        cut 100                 => b turn, b granted
        release b               =>
        claim c@100 x           =>
        cut 109                 =>
        cut 110                 => c turn
    ",
    );
}

#[test]
fn a_revision_replaces_an_earlier_one_and_never_a_later() {
    check(
        "
        check a@10 write:x      => a granted
        revise a@10 write:y     => a granted
        check a@10 write:x      =>
        check b@10 write:x      => b granted
        check c@10 write:y      => c pending y
    ",
    );
}

#[test]
fn a_revision_needs_no_further_room() {
    World::new(Config { max_pending: 1, ..Config::default() }).tell(
        "
        check a@10 write:x      => a granted
        revise a@10 write:y     => a granted
    ",
    );
}

#[test]
fn an_allowance_takes_the_whole_row_until_the_counter_is_known() {
    check(
        "
        check a@10 allow:c:-1:1 => a granted
        check b@10 add:c:-1:2:1 => b pending c
        abandon a               =>
        check c@10 add:c:-1:2:1 => c granted
        check d@10 allow:c:-1:1 => d granted
        check e@10 allow:c:-1:1 => e pending c
    ",
    );
}

#[test]
fn a_check_waits_for_the_stream_to_reach_its_snapshot() {
    check(
        "
        check a@12 add:c:-1:1:1 =>
        cut 11                  =>
        cut 12                  => a granted
    ",
    );
}

#[test]
fn a_counter_sells_down_to_exactly_its_bound() {
    check(
        "
        check b@10 add:c:-2:4:2 => b granted
        check c@10 add:c:-2:4:2 => c granted
        check a@10 add:c:-2:4:2 =>
        abandon c               => a granted
        cut 11 a b              =>
        check d@10 add:c:-2:4:2 => d changed c
    ",
    );
}

#[test]
fn a_pending_refund_pays_for_nothing_and_a_pending_guard_binds_others() {
    check(
        "
        check a@10 add:c:5:3:0  => a granted
        check b@10 add:c:-1:3:3 => b granted
        check c@10 add:c:-1:3:1 => c pending c
        cut 11 a                =>
        check d@10 add:c:-1:3:1 => d granted
    ",
    );
}

#[test]
fn a_reader_holds_off_writers_and_phantoms() {
    check(
        "
        check a@10 scan:p-t read:x write:z  => a granted
        check b@10 write:q                  => b pending q
        check c@10 write:x                  => c pending x
        check d@10 write:t read:x           => d granted
        cut 11 a d                          =>
        check e@10 write:q                  => e granted
        check f@10 scan:s-u                 => f changed t
    ",
    );
}

#[test]
fn those_who_will_find_the_seat_sold_hear_together() {
    check(
        "
        claim a@10 x            => a turn
        claim b@10 x            =>
        claim c@10 x            =>
        check a@10 write:x      => a granted
        cut 11 a                => b turn at 11 +x, c changed at 11 +x
        claim c@11 x            =>
        release b               => c turn
    ",
    );
}

#[test]
fn a_lock_request_of_two_rows_does_not_shut_the_holder_of_the_first_out_of_the_second() {
    check(
        "
        claim a@10 x            => a turn
        claim b@10 x y          =>
        claim a@10 y            => a turn
        release a               => b turn
    ",
    );
}

#[test]
fn a_lock_request_holds_back_new_deltas() {
    check(
        "
        check a@10 add:c:-1:9:1 => a granted
        claim b@10 c            =>
        check c@10 add:c:-1:9:1 => c claimed c
        cut 11 a                => b turn at 11
    ",
    );
}

#[test]
fn sharers_go_together_and_an_upgrade_waits_only_for_them() {
    check(
        "
        share a@10 x            => a turn
        share b@10 x            => b turn
        claim c@10 x            =>
        claim a@10 x            =>
        release b               => a turn
    ",
    );
}

#[test]
fn a_sharer_in_a_cycle_passes_those_who_wait_and_no_holder() {
    check(
        "
        share a@10 x            => a turn
        claim b@10 x            =>
        share c@10 x            =>
        pass c@10 x             => c turn
        release a               =>
        claim c@10 x            => c turn
        share d@10 x            =>
        pass d@10 x             =>
        release c               => b turn
        pass d@10 x             =>
        release b               => d turn
    ",
    );
}

#[test]
fn nobody_is_promised_the_lock_after_a_sharer() {
    check(
        "
        share a@10 x            => a turn
        claim b@10 x            => a wanted by b
        preview b a x           => b previews
    ",
    );
}

#[test]
fn only_a_sharer_that_has_queued_goes_ahead_of_a_lock_grant() {
    check(
        "
        claim a@10 x            => a turn
        barge b@10 x            =>
        barge b@10 x            => b turn
        poll a@10 x             => a blocked by b
    ",
    );
}

#[test]
fn a_silent_gateway_loses_its_locks() {
    check(
        "
        claim a@10 x            => a turn
        wait 300                =>
        poll b@10 x             => b blocked by a
        claim b@10 x            =>
        wait 200                => b turn
    ",
    );
}

#[test]
fn a_gateway_that_is_said_to_be_busy_keeps_its_locks_and_nobody_elses() {
    check(
        "
        claim a@10 x            => a turn
        claim C@10 y            => C turn
        wait 300                =>
        busy a                  =>
        wait 300                =>
        busy a                  =>
        poll D@10 x             => D blocked by a
        poll b@10 y             => b turn
    ",
    );
}

#[test]
fn a_silent_gateway_keeps_the_locks_that_nobody_wants() {
    check(
        "
        claim a@10 x            => a turn
        wait 5000               =>
        holds a@8 x             => a holds under 8
        pick b@10 x             => b [Taken]
        holds a@8 x             => a has lost
    ",
    );
}

#[test]
fn to_take_a_lock_again_does_not_hide_that_it_was_lost() {
    check(
        "
        share a@10 x            => a turn
        wait 500                =>
        claim b@10 x            => b turn
        release b               =>
        claim a@10 x            => a turn
        holds a@8 x             => a has lost
    ",
    );
}

#[test]
fn a_lock_lasts_for_as_long_as_its_transaction_may_commit() {
    check(
        "
        share a@10 x            => a turn
        check a@10 write:y      => a granted
        claim b@10 x            =>
        wait 300                =>
        claim b@10 x            =>
        wait 300                =>
        poll b@10 x             => b blocked by a
        cut 11 a                =>
        poll b@10 x             => b turn
    ",
    );
}

#[test]
fn a_release_that_comes_late_takes_no_later_lock() {
    check(
        "
        claim a@10 x            => a turn
        overtaken a             =>
        poll b@10 x             => b blocked by a
    ",
    );
}

#[test]
fn a_lease_id_ends_when_a_key_goes_and_the_other_locks_last() {
    check(
        "
        claim a@10 g x          => a turn
        resize p                =>
        resize z                =>
        holds a@8 g             => a holds under 9
        claim a@10 x            => a turn
        holds a@8 x             => a has lost
    ",
    );
}

#[test]
fn a_hint_holds_up_only_those_who_wait() {
    check(
        "
        hint a@10 x             => a turn
        hint b@10 x             =>
        try c@10 x              => c turn
        poll a@10 x             => a blocked by c
        release c               =>
        try d@10 x              => d blocked by a
    ",
    );
}

#[test]
fn no_key_is_called_busy_by_a_checker_that_is_behind() {
    check(
        "
        check a@10 write:x      => a granted
        pick b@11 y             => b [Taken]
        pick c@11 x y           =>
        cut 11 a                => c [Taken, Busy]
    ",
    );
}

#[test]
fn a_write_that_is_only_foreseen_is_recalled_for_whoever_will_not_wait() {
    for (ask, answer) in [("pick", "b [Taken]"), ("try", "b turn")] {
        check(&format!(
            "
            foresee a@10 write:x    => a granted
            {ask} b@10 x            => a is recalled
            revise a@10             => a granted, {answer}
        "
        ));
    }
    check(
        "
        foresee a@10 write:x    => a granted
        pick b@10 x             => a is recalled
        cut 11 a                => b [Changed]
        check c@11 write:x      => c granted
        pick b@11 x             => b [Busy]
    ",
    );
}

#[test]
fn a_table_is_locked_only_while_nobody_else_is_at_its_rows() {
    check(
        "
        share b@10 x            => b turn
        escalate a@10           => a [Busy]
        release b               =>
        check c@10 add:c:-1:9:1 => c granted
        escalate a@10           => a [Busy]
        abandon c               =>
        claim a@10 x            => a turn
        escalate a@10           => a [Taken]
        escalate b@10           => b [Busy]
    ",
    );
}

#[test]
fn the_lock_on_a_table_keeps_out_all_but_inserts_until_it_is_given_back() {
    check(
        "
        share a@10 x            => a turn
        escalate a@10           => a [Taken]
        pick b@10 p q           => b [Busy, Busy]
        poll b@10 y             => b blocked by a
        claim b@10 y            =>
        share c@10 x            =>
        check d@10 add:c:-1:9:1 => d claimed c
        check e@10 write:z      => e granted
        check a@10 write:y      => a granted
        abandon a               =>
        relent a                => b turn, c turn
        poll d@10 x             => d blocked by a
        pick d@10 p q           => d [Taken, Taken]
    ",
    );
}

#[test]
fn many_locks_are_given_back_over_several_turns() {
    let keys = String::from_iter((0..20_000).map(|number| format!(" {number:05}")));
    check(&format!(
        "
        claim a@10{keys}        => a turn
        release a               =>
        pick b@10 00000         => b Moved
        wait 1                  =>
        pick b@10 00000         => b [Taken]
    "
    ));
}

#[test]
fn the_long_keys_of_several_transactions_add_up_to_grace() {
    let mut world = World::new(Config::default());
    for holder in ["a", "b", "c", "d", "e"] {
        assert_eq!(world.grace, Duration::ZERO);
        let keys = String::from_iter((0..400).map(|number| format!(" {holder}{number:0990}")));
        world.tell(&format!("claim {holder}@10{keys} => {holder} turn\n wait 100 =>\n wait 20 =>"));
    }
    assert!(world.grace > Duration::from_millis(90), "{:?}", world.grace);
}

#[test]
fn a_checker_with_very_many_locks_asks_for_grace() {
    let keys = String::from_iter((0..20_000).map(|number| format!(" {number:05}")));
    let mut world = World::new(Config::default());
    world.tell(&format!("claim a@10{keys} => a turn\n wait 100 =>\n wait 100 =>"));
    assert_eq!(world.grace, Duration::from_millis(200));
    world.tell("release a =>\n wait 100 =>\n wait 100 =>");
    assert_eq!(world.grace, Duration::ZERO);
}

#[test]
fn a_checker_that_is_full_grants_no_lock_unrecorded() {
    World::new(Config { max_pending: 1, ..Config::default() }).tell(
        "
        claim a@10 x            => a turn
        claim b@10 x            => b Moved
        pick b@10 y             => b Moved
    ",
    );
}

#[test]
fn forgotten_history_is_refused_not_guessed() {
    let mut world = World::new(Config { max_history: 1, traces: 2, ..Config::default() });
    world.tell(
        "
        check a@10 write:x      => a granted
        check b@10 write:y      => b granted
        cut 11 a                =>
        cut 12 b                =>
        check c@10 write:x      => c changed x
        check d@10 write:z      => d granted
        cut 13 d                =>
        check e@10 write:x      => e too old
        check f@11 write:x      => f granted
    ",
    );
}

#[test]
fn a_bulk_load_is_forgotten_over_many_turns() {
    let mut world = World::new(Config { small_history: 10, ..Config::default() });
    let writes = String::from_iter((0..10_000).map(|number| format!(" write:{number:04}")));
    world.tell(&format!("check a@10{writes} => a granted\n cut 11 a =>\n cut 9000 =>"));
    let remembered = |world: &World| {
        let mut metrics = world.checker.report().metrics.into_iter();
        metrics.find(|(name, _)| name == "checker_history_changes").unwrap().1
    };
    assert!((10_000 - protocol::limits::KEYS_PER_TURN as u64..10_000).contains(&remembered(&world)));
    world.tell(&"wait 1 =>\n".repeat(10));
    assert_eq!(remembered(&world), 10);
}

#[test]
fn a_whole_table_is_judged_whatever_is_forgotten_of_the_next() {
    let mut world = World::new(Config { max_history: 0, ..Config::default() });
    world.tell(
        "
        check a@10 write:x      => a granted
        cut 11 a                =>
        check b@10 table:0      => b too old
        check c@10 table:-1     => c granted
    ",
    );
}

#[test]
fn keys_that_were_prepared_for_come_with_their_history_and_the_others_keep_theirs() {
    check(
        "
        check a@10 write:g      => a granted
        check b@10 write:x      => b granted
        cut 11 a b              =>
        resize p                =>
        wait 2000               =>
        cut 20                  =>
        prepare z               =>
        cut 21 b                =>
        resize z                =>
        check c@10 write:g      => c changed g
        check d@10 write:h      => d granted
        check e@20 write:x      => e changed x
        check f@20 write:y      => f granted
        check g@19 write:w      => g too old
        check h@19 scan:q-t     => h too old
    ",
    );
}

#[test]
fn a_row_is_not_passed_on_if_it_may_have_changed_unseen() {
    check(
        "
        check a@10 put:x:7      => a granted
        cut 11 a                =>
        resize p                =>
        wait 2000               =>
        cut 20                  =>
        claim b@10 x            => b Moved
        release b               =>
        prepare z               =>
        resize z                =>
        claim c@10 x            => c turn at 20
    ",
    );
}

#[test]
fn a_lock_does_not_come_back_with_its_key() {
    check(
        "
        claim a@10 x            => a turn
        resize p                =>
        resize z                =>
        claim b@10 x            => b turn
    ",
    );
}

#[test]
fn the_locks_of_a_checker_that_is_hard_to_reach_are_awaited_but_only_for_a_stall() {
    check(
        "
        cede p                  =>
        inherit                 =>
        claim a@10 o            => a turn
        wait 99                 =>
        claim b@10 x            => b Moved
        wait 1                  =>
        claim b@10 x            => b turn
    ",
    );
}

#[test]
fn a_lock_that_is_handed_over_in_time_keeps_its_holder() {
    check(
        "
        cede p                  =>
        inherit                 =>
        wait 99                 =>
        transfer a x            => a is transferred
        holds a@1 x             => a holds under 10
        poll b@10 x             => b blocked by a
    ",
    );
}

#[test]
fn a_lock_that_was_handed_over_refuses_nobody_until_its_gateway_has_spoken() {
    for end in [
        "release a => b [Taken], c blocked by b",
        "vouch a => a holds under 10, b [Busy], c blocked by a",
        "wait 100 => \n renew a => b [Busy], c blocked by a",
    ] {
        check(&format!(
            "
            cede p                  =>
            inherit                 =>
            transfer a x            => a is transferred
            pick b@10 x             =>
            try c@10 x              =>
            renew a                 =>
            {end}"
        ));
    }
}

#[test]
fn a_commit_that_shows_only_at_keys_that_have_gone_leaves_no_lock_in_the_way() {
    check(
        "
        claim a@10 o            => a turn
        check a@10 write:x      => a granted
        cede p                  => a is transferred
        pick b@10 o             =>
        release a               => b [Taken]
    ",
    );
}

#[test]
fn locks_are_sent_again_if_their_connection_breaks_while_the_heir_may_be_waiting() {
    let mut world = World::new(Config::default());
    world.tell("claim a@10 x => a turn \n cede p => a is transferred");
    for (pause, expected) in [("wait 100 =>", vec![key("x")]), ("wait 1000 =>", Vec::new())] {
        world.tell(pause);
        world.checker.disconnected(OTHER_OWNER.node, &mut world.context);
        assert!(world.context.outbox.is_empty(), "a dead heir would be sent its locks without end");
        world.context.now = world.context.now + timing::RETRY_INTERVAL;
        world.checker.tick(&mut world.context).unwrap();
        let sent = world.context.outbox.drain(..).flat_map(|(_, message)| match message {
            Message::ToChecker(ToChecker::Transfer(transfer)) => transfer.queues,
            _ => Vec::new(),
        });
        assert_eq!(Vec::from_iter(sent.map(|(key, _)| key)), expected, "after {pause}");
    }
}

#[test]
fn a_checker_stays_until_its_heir_has_its_locks_or_has_given_up() {
    for is_answered in [true, false] {
        let mut world = World::new(Config::default());
        world.tell("claim a@10 x => a turn");
        let mut next = Topology::clone(&world.checker.topology());
        next.nodes.extend([CHECKER, OTHER_OWNER.node].map(|it| (it, NodeSpec::new(Role::Checker, "", ""))));
        (next.version, next.cluster_version) = (next.version + 1, ClusterVersion::NEWEST);
        (next.checkers, next.distance) =
            (RangeMap::even(vec![Some(OTHER_OWNER)]), Duration::from_millis(200));
        let update = FromRouter::Topology(TopologyUpdate::Whole(Arc::new(next)));
        world.checker.receive(ROUTER, update.into(), &mut world.context);
        world.turn();
        world.tell("wait 1500 =>");
        assert!(!world.checker.may_stop());
        if is_answered {
            let received = ToChecker::TransferReceived(GENERATION);
            world.checker.receive(OTHER_OWNER.node, received.into(), &mut world.context);
        } else {
            world.tell("wait 200 =>");
        }
        assert!(world.checker.may_stop());
    }
}

#[test]
fn a_lock_that_is_handed_over_too_late_is_lost() {
    check(
        "
        cede p                  =>
        inherit                 =>
        wait 100                =>
        claim b@10 x            => b turn
        release b               =>
        transfer a x            =>
        holds a@1 x             => a has lost
    ",
    );
}

#[test]
fn so_is_one_that_a_third_checker_may_have_granted_meanwhile() {
    check(
        "
        cede p                  =>
        inherit                 =>
        miss                    =>
        transfer a x            =>
        holds a@1 x             => a has lost
    ",
    );
}

#[test]
fn the_next_in_line_may_go_on_from_a_preview_before_the_stream_has_the_commit() {
    check(
        "
        claim a@10 x y z                    => a turn
        check a@10 write:x write:y write:z  => a granted
        claim b@10 x y                      => a wanted by b
        claim c@10 x                        => a wanted by c
        preview b a x y                     => b is heir
        preview c a x                       => c previews
        poll b@11 z                         =>
        check b@11 write:x write:y          =>
        poll d@10 y                         => d blocked by a
        cut 11 a                            => b granted, b turn, c changed at 11 +x
    ",
    );
}

#[test]
fn the_waiters_of_a_gateway_that_was_late_are_passed() {
    check(
        "
        claim a@10 x    => a turn
        claim S@10 x    =>
        wait 300        =>
        claim S@10 x    =>
        claim b@10 x    =>
        release a       => b turn
        release b       => S turn
    ",
    );
}

#[test]
fn a_holder_that_pauses_twice_in_a_row_loses_its_row_to_a_prompt_waiter() {
    check(
        "
        claim S@10 x    => S turn
        wait 300        =>
        claim S@10 x    => S turn
        wait 200        =>
        claim a@10 x    =>
        wait 100        =>
        claim S@10 x    => S turn
        wait 100        => a turn
    ",
    );
}

#[test]
fn a_holder_keeps_its_row_if_its_waiter_seems_to_pause_too() {
    check(
        "
        claim S@10 x    => S turn
        claim a@10 x    =>
        wait 300        =>
        claim S@10 x    => S turn
        claim a@10 x    =>
        wait 300        =>
        claim S@10 x    => S turn
        claim a@10 x    =>
        wait 100        =>
    ",
    );
}

#[test]
fn a_late_waiter_that_has_been_promised_the_row_is_not_passed() {
    check(
        "
        claim a@10 x    => a turn
        claim S@10 x    => a wanted by S
        preview S a x   => S is heir
        wait 300        =>
        claim S@10 y    => S turn
        claim b@10 x    => a wanted by b
        release a       => S wanted by b
        claim S@10 x    => S turn
    ",
    );
}

#[test]
fn a_checker_that_is_behind_asks_for_no_previews() {
    let mut world = World::new(Config::default());
    (world.context.last_turn, world.context.processor_time) =
        (Duration::from_millis(60), Duration::from_millis(60));
    world.tell(
        "
        claim a@10 x    => a turn
        claim b@10 x    =>
        release a       => b turn
        A story that speaks of a preview shows the requests for them.
    ",
    );
}

#[test]
fn a_holder_is_asked_for_previews_only_on_behalf_of_the_first_in_a_long_queue() {
    check(
        "
        claim a@10 x    => a turn
        claim b@10 x    => a wanted by b
        claim c@10 x    => a wanted by c
        claim d@10 x    => a wanted by d
        claim e@10 x    => a wanted by e
        claim f@10 x    =>
        preview b a x   => b is heir
    ",
    );
}

#[test]
fn a_preview_gives_no_lock_grant_for_a_row_that_it_lacks_or_that_another_waits_for() {
    check(
        "
        claim a@10 x y z    => a turn
        claim b@10 y        => a wanted by b
        claim c@10 x y      => a wanted by c
        preview c a x y     => c previews
        claim d@10 z        => a wanted by d
        preview d a x       => d previews
        release c           =>
        preview c a x y     =>
    ",
    );
}

fn check(story: &str) {
    World::new(Config::default()).tell(story);
}

const CHECKER: NodeId = NodeId(1);
const ROUTER: NodeId = NodeId(2);
const GATEWAY: NodeId = NodeId(u64::MAX);
const GENERATION: Generation = Generation(5);
const OTHER_OWNER: PartitionOwner = PartitionOwner { node: NodeId(99), incarnation: 1 };

struct World {
    checker: Checker,
    context: Context,
    session: u64,
    /// What it last asked the sequencer for.
    grace: Duration,
    position: Epoch,
    read_write_sets: BTreeMap<u64, ReadWriteSet>,
}

impl World {
    fn new(config: Config) -> World {
        let router = NodeSpec::new(Role::Router, "", "");
        let seed = Topology {
            nodes: BTreeMap::from([(ROUTER, router)]),
            shards: RangeMap::even(vec![vec![ROUTER]]),
            ..Topology::empty(0)
        };
        let checkers = RangeMap::even(vec![Some(PartitionOwner { node: CHECKER, incarnation: 7 })]);
        let assigned = Topology { version: 1, generation: GENERATION, checkers, ..seed.clone() };
        let checker = Checker::new(Arc::new(seed), 7, config);
        let context = Context::new(CHECKER, 0, Waker::noop().clone());
        let mut world = World {
            checker,
            context,
            session: 0,
            grace: Duration::ZERO,
            position: Epoch(0),
            read_write_sets: BTreeMap::new(),
        };
        world.checker.receive(
            ROUTER,
            FromRouter::Topology(TopologyUpdate::Whole(Arc::new(assigned))).into(),
            &mut world.context,
        );
        world.turn();
        world.tell("cut 10 =>");
        world
    }

    fn tell(&mut self, story: &str) {
        for (step, expected) in story.lines().filter_map(|line| line.split_once("=>")) {
            if let Some((from, message)) = self.parse(&step.split_whitespace().collect::<Vec<_>>()) {
                self.checker.receive(from, message, &mut self.context);
            }
            let mut heard = self.turn();
            heard.retain(|words| story.contains("preview") || !words.contains("wanted"));
            assert_eq!(heard.join(", "), expected.trim(), "after: {}", step.trim());
        }
    }

    fn parse(&mut self, words: &[&str]) -> Option<(NodeId, Message)> {
        if words[0] == "wait" {
            self.context.now = self.context.now + Duration::from_millis(words[1].parse().unwrap());
            return None;
        }
        if words[0] == "prepare" {
            let ranges = vec![KeyRange { start: Key::start(), end: key(words[1]) }];
            return Some((GATEWAY, Partitioning::Prepare { ranges, through: self.position }.into()));
        }
        if ["resize", "cede"].contains(&words[0]) {
            let (old, end) = (self.checker.topology(), key(words[1]));
            let owner = PartitionOwner { node: CHECKER, incarnation: 7 };
            let other = (words[0] == "cede").then_some(OTHER_OWNER);
            let checkers =
                RangeMap::between([end.clone()].into(), |key| (*key < end).then_some(owner).or(other));
            let next = Topology { version: old.version + 1, checkers, ..Topology::clone(&old) };
            return Some((ROUTER, FromRouter::Topology(TopologyUpdate::Whole(Arc::new(next))).into()));
        }
        if words[0] == "inherit" {
            let mut next = Topology::clone(&self.checker.topology());
            next.version += 1;
            next.checkers = RangeMap::even(vec![Some(PartitionOwner { node: CHECKER, incarnation: 7 })]);
            next.succession = Succession {
                from: next.generation,
                hard_to_reach: vec![OTHER_OWNER],
                ..Succession::default()
            };
            return Some((ROUTER, FromRouter::Topology(TopologyUpdate::Whole(Arc::new(next))).into()));
        }
        if words[0] == "miss" {
            let old = self.checker.topology();
            let (generation, succession) = (Generation(GENERATION.0 + 2), Succession::default());
            let next = Topology { version: old.version + 2, generation, succession, ..Topology::clone(&old) };
            return Some((ROUTER, FromRouter::Topology(TopologyUpdate::Whole(Arc::new(next))).into()));
        }
        if words[0] == "busy" {
            let word = protocol::message::admin::Admin::Busy(attempt(words[1]).gateway);
            return Some((NodeId::visitor(7), word.into()));
        }
        if words[0] == "cut" {
            return Some((ROUTER, self.cut(Epoch(words[1].parse().unwrap()), &words[2..]).into()));
        }
        let (name, snapshot) = words[1].split_once('@').unwrap_or((words[1], "0"));
        let (attempt, snapshot) = (attempt(name), Epoch(snapshot.parse().unwrap()));
        let transaction = TransactionId { began: Epoch(0), number: attempt.number, gateway: attempt.gateway };
        let (deadline, is_early) = (Epoch(100), words[0] == "foresee");
        let check = |revision, read_write_set| Check {
            attempt,
            revision,
            transaction,
            deadline,
            read_write_set,
            is_early,
        };
        let request_lock = |mode, wait, check| {
            let request = LockRequest {
                transaction,
                snapshot,
                mode,
                keys: words[2..].iter().map(|name| key(name)).collect(),
                holds_contested_row: words[0] == "hurry",
                passes_hints: ["try", "pick"].contains(&words[0]),
                is_internal: false,
                precedence: match words[0] {
                    "pass" => Precedence::OverWaiters,
                    "barge" => Precedence::OverAll,
                    _ => Precedence::None,
                },
            };
            ToChecker::Ask { id: attempt.number, question: Question::Lock { request, wait, check } }
        };
        let message = match words[0] {
            "return" => request_lock(QueueMode::Exclusive, WaitLimit::UntilNear, None),
            "claim" | "hurry" => request_lock(QueueMode::Exclusive, WaitLimit::UntilChanged, None),
            "lock" => {
                let check = check(0, read_write_set(snapshot, &[&format!("write:{}", words[2])]));
                request_lock(QueueMode::Exclusive, WaitLimit::UntilChanged, Some(Box::new(check)))
            }
            "share" | "pass" | "barge" => request_lock(QueueMode::Share, WaitLimit::UntilChanged, None),
            "poll" | "try" => request_lock(QueueMode::Exclusive, WaitLimit::None, None),
            "hint" => request_lock(QueueMode::Hint, WaitLimit::UntilChanged, None),
            "pick" => {
                let ToChecker::Ask { id, question: Question::Lock { request, .. } } =
                    request_lock(QueueMode::Exclusive, WaitLimit::None, None)
                else {
                    unreachable!()
                };
                ToChecker::Ask { id, question: Question::Pick { request, eligible: 9, want: 9 } }
            }
            "escalate" => {
                let ToChecker::Ask { id, question: Question::Lock { request, .. } } =
                    request_lock(QueueMode::Table, WaitLimit::None, None)
                else {
                    unreachable!()
                };
                let request = LockRequest { keys: vec![key("")], ..request };
                ToChecker::Ask { id, question: Question::Pick { request, eligible: 1, want: 1 } }
            }
            "relent" => ToChecker::Release { transaction, keys: Some(vec![key("")]), after: attempt.number },
            "holds" => {
                let (lease_id, keys) = (LockLeaseId(snapshot.0), vec![key(words[2])]);
                ToChecker::Ask {
                    id: attempt.number,
                    question: Question::Holds { transaction, lease_id, keys },
                }
            }
            "vouch" => {
                let (lease_id, keys) = Default::default();
                ToChecker::Ask {
                    id: attempt.number,
                    question: Question::Holds { transaction, lease_id, keys },
                }
            }
            "renew" => ToChecker::Renew(vec![(transaction, Vec::new())]),
            "release" => ToChecker::Release { transaction, keys: None, after: attempt.number },
            "overtaken" => ToChecker::Release { transaction, keys: None, after: 0 },
            "refresh" => {
                let (to, read_write_set) =
                    (Epoch(words[2].parse().unwrap()), read_write_set(snapshot, &words[3..]));
                ToChecker::Ask { id: attempt.number, question: Question::Refresh { read_write_set, to } }
            }
            "transfer" => {
                let entries = vec![(transaction, QueueMode::Exclusive, vec![LockLeaseId(1)])];
                let queues = vec![(key(words[2]), LockQueue { entries, unchanged: None })];
                let transfer = ToChecker::Transfer(LockTransfer { generation: GENERATION, queues });
                return Some((OTHER_OWNER.node, transfer.into()));
            }
            "abandon" => ToChecker::Abandon(attempt),
            "preview" => {
                let AttemptId { gateway, number } = self::attempt(words[2]);
                let holder = TransactionId { gateway, number, ..transaction };
                let (journal, position) = (JournalId(0), Position::default());
                let entry = Appended { journal, position, deadline: Epoch(100), generation: GENERATION };
                let rows = words[3..].iter().map(|name| (key(name), None)).collect();
                let preview = Box::new(Preview { entry, rows });
                ToChecker::Preview { holder, waiter: transaction, id: attempt.number, preview }
            }
            _ => {
                let read_write_set = read_write_set(snapshot, &words[2..]);
                self.read_write_sets.insert(attempt.number, read_write_set.clone());
                ToChecker::Check(check(u32::from(words[0] == "revise"), read_write_set))
            }
        };
        Some((attempt.gateway, message.into()))
    }

    fn cut(&mut self, through: Epoch, names: &[&str]) -> FromRouter {
        let mut entries = Vec::new();
        for attempt in names.iter().map(|name| attempt(name)) {
            let read_write_set = &self.read_write_sets[&attempt.number];
            for (key, _) in read_write_set.keys.iter().filter(|(_, access)| access.exclusive) {
                let row = image_of(&read_write_set.images, key).flatten();
                let operation = row.as_deref().map_or(Operation::Delete, Operation::Put);
                entries.push(Changes::from_iter([Change { key, attempt, operation }]));
            }
            for (key, counter) in &read_write_set.counters {
                let buffer = &mut Vec::new();
                let operation = Operation::Add(Delta::encode([(0, counter.amount)], buffer));
                entries.push(Changes::from_iter([Change { key, attempt, operation }]));
            }
        }
        FromRouter::Batch(Batch {
            cut: Default::default(),
            skipped_bytes: 0,
            session: self.session,
            after: std::mem::replace(&mut self.position, through),
            through,
            epochs: vec![(through, entries.iter().flat_map(Changes::iter).collect())],
            topology_version: 1,
            throttled: Default::default(),
            exhausted: false,
        })
    }

    /// What the gateway hears.
    fn turn(&mut self) -> Vec<String> {
        self.checker.tick(&mut self.context).unwrap();
        let mut heard = Vec::new();
        for (_, message) in self.context.outbox.drain(..) {
            match message {
                Message::ToRouter(ToRouter::Subscribe(subscribe)) => self.session = subscribe.session,
                Message::ToRouter(ToRouter::Progress(Progress::Checker { grace, .. })) => self.grace = grace,
                Message::FromChecker(message) => heard.push(describe(message)),
                _ => {}
            }
        }
        heard
    }
}

fn attempt(name: &str) -> AttemptId {
    let gateway = if name.starts_with(char::is_uppercase) { NodeId(GATEWAY.0 - 1) } else { GATEWAY };
    AttemptId { gateway, number: name.as_bytes()[0].into() }
}

fn key(name: &str) -> Key {
    Key::new(0, TableId::FIRST_FOR_SQL, name.as_bytes())
}

fn read_write_set(snapshot: Epoch, uses: &[&str]) -> ReadWriteSet {
    let mut read_write_set = ReadWriteSet { generation: GENERATION, snapshot, ..ReadWriteSet::default() };
    for parts in uses.iter().map(|word| word.split(':').collect::<Vec<_>>()) {
        let number = |index: usize| parts[index].parse().unwrap();
        match parts[0] {
            "write" => read_write_set.keys.push((key(parts[1]), Access::EXCLUSIVE)),
            "read" => read_write_set.keys.push((key(parts[1]), Access::reading(Columns::ALL))),
            "put" => {
                read_write_set.keys.push((key(parts[1]), Access::EXCLUSIVE));
                let row = row::from_cells([Cell::Number { mantissa: number(2), scale: 0 }]);
                read_write_set.images.push((key(parts[1]), Some(row)));
            }
            "scan" => {
                let range = KeyRange { start: key(&parts[1][..1]), end: key(&parts[1][2..]) };
                let equals =
                    |value| Filter { column: 0, test: Test::Between { low: value, high: value, scale: 0 } };
                let filters = Vec::from_iter((parts.len() > 2).then(|| equals(number(2))));
                read_write_set.ranges.push(RangeRead { range, columns: Columns::ALL, filters });
            }
            "allow" => {
                let (amount, low) = (number(2), number(3));
                read_write_set
                    .keys
                    .push((key(parts[1]), Access { adds: Columns::only(0), ..Access::default() }));
                read_write_set
                    .allowances
                    .push((key(parts[1]), Allowance { column: 0, amount, low, high: 1000 }));
            }
            "table" => {
                let table = TableId((i128::from(TableId::FIRST_FOR_SQL.0) + number(1)) as u32);
                let range = KeyRange::with_prefix(Key::new(0, table, &[]));
                read_write_set.ranges.push(RangeRead::unfiltered(range, Columns::ALL));
            }
            _ => {
                let (amount, base, low) = (number(2), number(3), number(4));
                read_write_set
                    .keys
                    .push((key(parts[1]), Access { adds: Columns::only(0), ..Access::default() }));
                read_write_set.counters.push((
                    key(parts[1]),
                    Counter { column: 0, amount, base, low, high: 1000, as_of: snapshot },
                ));
            }
        }
    }
    read_write_set
}

fn describe(message: FromChecker) -> String {
    let letter = |number: u64| char::from(number as u8);
    let (number, words) = match message {
        FromChecker::Granted { .. } | FromChecker::BasedSequence(..) => {
            unreachable!("these stories are at the oldest cluster version")
        }
        FromChecker::Awaited(holder) => (holder.number, "awaited".into()),
        FromChecker::RecallLock(holder) => (holder.number, "recall-lock".into()),
        FromChecker::Checked { attempt, result, .. } => (
            attempt.number,
            match result {
                Ok(_) => "granted".into(),
                Err(Refusal::Changed(key)) => format!("changed {}", key.columns().escape_ascii()),
                Err(Refusal::Pending(key)) => format!("pending {}", key.columns().escape_ascii()),
                Err(Refusal::Locked(key)) => format!("claimed {}", key.columns().escape_ascii()),
                Err(Refusal::TooOld) => "too old".into(),
                Err(Refusal::Late) => "late".into(),
                Err(Refusal::NotNow) => "not now".into(),
                Err(Refusal::OtherLeaseId) => unreachable!("only a gateway says so"),
            },
        ),
        FromChecker::Wanted { holder, waiter } => (holder.number, format!("wanted by {}", letter(waiter.id))),
        FromChecker::Sequence(reply) => (reply.id, format!("{:?}", reply.answer)),
        FromChecker::Recall(attempt) => (attempt.number, "is recalled".into()),
        FromChecker::Transferred { transactions, .. } => (transactions[0].number, "is transferred".into()),
        FromChecker::Preview { id, lock_grant, .. } => {
            (id, if lock_grant.is_some() { "is heir" } else { "previews" }.into())
        }
        FromChecker::Reply { id, reply } => (
            id,
            match reply {
                Reply::Granted(_) => "turn".into(),
                Reply::Picked(picks, _) => format!("{picks:?}"),
                Reply::Held(held) => {
                    held.map_or("has lost".into(), |lease_id| format!("holds under {}", lease_id.0))
                }
                Reply::Refreshed(result) => if result.is_ok() { "may move" } else { "may not move" }.into(),
                Reply::Changed(News { epoch, lock_grant, rows }) => {
                    let rows = rows.iter().map(|(key, _)| format!(" +{}", key.columns().escape_ascii()));
                    let news = if lock_grant.is_some() { "turn" } else { "changed" };
                    format!("{news} at {}{}", epoch.0, String::from_iter(rows))
                }
                Reply::Blocked { chain, .. } => {
                    format!("blocked by {}", String::from_iter(chain.iter().map(|it| letter(it.number))))
                }
                other => format!("{other:?}"),
            },
        ),
    };
    format!("{} {words}", letter(number))
}
