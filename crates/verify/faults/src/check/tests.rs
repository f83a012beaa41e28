//! Each story is a history that a broken database could produce, often beside its innocent twin.

use super::Promise::*;
use super::*;
use crate::history::{Fault, Published, Span};
use crate::transaction::Level;
use crate::workloads::lists::{Step, item};

const SECOND: u64 = 1_000_000;

/// Operations get the ids 1, 2, 3 … and commit, unless told otherwise.
struct Story(History);

impl Story {
    fn new() -> Story {
        let accounts = (0..bank::ACCOUNTS).map(|account| vec![account, bank::OPENING_BALANCE, 0]).collect();
        let final_state = Some(Tables::from([("check_accounts".into(), accounts)]));
        Story(History { final_state, ..History::default() })
    }

    /// A call that leaves no mark: a read, or a lone statement.
    fn call(mut self, span: std::ops::Range<u64>, call: Call) -> Story {
        self.0.operations.push(Operation {
            id: self.0.operations.len() as i64 + 1,
            gateway: 0,
            span,
            call,
            outcome: Outcome::Committed,
            marked: false,
            opened: false,
            status: None,
            slowest_read: None,
            probe: false,
            driver: None,
        });
        self
    }

    fn with(mut self, change: impl FnOnce(&mut Operation)) -> Story {
        change(self.0.operations.last_mut().unwrap());
        self
    }

    fn failing(self, code: &str) -> Story {
        self.with(|last| last.outcome = Outcome::Failed { code: code.into(), message: String::new() })
    }

    fn in_doubt(self) -> Story {
        self.with(|last| last.outcome = Outcome::InDoubt { code: "40003".into() })
    }

    fn ending_with<const N: usize>(mut self, table: &str, rows: &[[i64; N]]) -> Story {
        let tables = self.0.final_state.as_mut().unwrap();
        tables.entry(table.into()).or_default().extend(rows.iter().map(|row| row.to_vec()));
        self
    }

    #[track_caller]
    fn breaks(self, expected: &[Promise]) {
        let violations = check(&self.0);
        let broken: BTreeSet<_> = violations.iter().map(|violation| violation.promise).collect();
        assert_eq!(broken, expected.iter().copied().collect(), "{violations:#?}");
    }
}

fn lists(level: Level, steps: &[Step]) -> Call {
    Call::Lists(lists::Call { level: Some(level), steps: steps.to_vec() })
}

fn snapshot(steps: &[Step]) -> Call {
    lists(Level::RepeatableRead, steps)
}

fn append(key: i64) -> Step {
    Step::Append { key }
}

fn read(key: i64, seen: &[i64]) -> Step {
    Step::Read { key, seen: Some(seen.to_vec()) }
}

fn nothing_much() -> Call {
    Call::Seats(seats::Call::draw(0))
}

#[test]
fn an_acknowledged_commit_must_be_there_and_a_refused_one_must_not() {
    let marked = || Story::new().call(0..1, nothing_much()).with(|last| last.marked = true);
    marked().ending_with("check_marks", &[[1]]).breaks(&[]);
    marked().breaks(&[Durable]);
    marked().failing("40001").breaks(&[]);
    marked().failing("40001").ending_with("check_marks", &[[1]]).breaks(&[NeverHalfApplied]);
}

#[test]
fn a_commit_in_doubt_may_go_either_way_but_whole_and_as_its_status_says() {
    let doubted = |status| {
        let story = Story::new().call(0..1, snapshot(&[append(1), append(2)])).in_doubt();
        story.with(|last| (last.marked, last.status) = (true, Some(status)))
    };
    let half = |story: Story| {
        story.ending_with("check_marks", &[[1]]).ending_with("check_lists", &[[1, item(1, 0)]])
    };
    let whole = |story| half(story).ending_with("check_lists", &[[2, item(1, 1)]]);
    doubted(Status::Aborted).breaks(&[]);
    whole(doubted(Status::Committed)).breaks(&[]);
    half(doubted(Status::Committed)).breaks(&[NoLostUpdate]);
    whole(doubted(Status::Aborted)).breaks(&[DoubtIsSettled]);
    doubted(Status::Committed).breaks(&[DoubtIsSettled]);
    doubted(Status::Unanswered { last_reply: "in progress".into() }).breaks(&[DoubtIsSettled]);
    doubted(Status::Aborted).ending_with("check_lists", &[[1, item(1, 0)]]).breaks(&[NeverHalfApplied]);
}

#[test]
fn an_append_that_was_retried_unseen_must_not_land_twice() {
    let story = Story::new().call(0..1, snapshot(&[append(1)]));
    story.ending_with("check_lists", &[[1, item(1, 0), item(1, 0)]]).breaks(&[NeverHalfApplied]);
}

#[test]
fn a_reader_sees_all_of_a_transaction_or_none_even_if_it_then_fails() {
    let reader = |steps: &[Step]| {
        let story = Story::new().call(0..9, snapshot(&[append(1), append(2)])).call(1..2, snapshot(steps));
        story.failing("40001").ending_with("check_lists", &[[1, item(1, 0)], [2, item(1, 1)]])
    };
    reader(&[read(1, &[]), read(2, &[])]).breaks(&[]);
    reader(&[read(1, &[item(1, 0)]), read(2, &[item(1, 1)])]).breaks(&[]);
    reader(&[read(1, &[item(1, 0)]), read(2, &[])]).breaks(&[WholeSnapshots]);
    reader(&[read(1, &[]), read(1, &[item(1, 0)])]).breaks(&[WholeSnapshots]);
    reader(&[append(1), read(1, &[])]).breaks(&[WholeSnapshots]);
    reader(&[read(1, &[77])]).breaks(&[OneOrder]);
}

#[test]
fn two_writers_of_a_row_cannot_share_a_snapshot() {
    let writer = snapshot(&[read(1, &[]), append(1)]);
    let story = Story::new().call(0..9, writer.clone()).call(0..9, writer);
    story.ending_with("check_lists", &[[1, item(1, 1), item(2, 1)]]).breaks(&[WholeSnapshots]);
}

#[test]
fn two_readers_cannot_see_two_commits_in_opposite_orders() {
    Story::new()
        .call(0..9, snapshot(&[append(1)]))
        .call(0..9, snapshot(&[append(2)]))
        .call(0..9, snapshot(&[read(1, &[item(1, 0)]), read(2, &[])]))
        .call(0..9, snapshot(&[read(1, &[]), read(2, &[item(2, 0)])]))
        .ending_with("check_lists", &[[1, item(1, 0)], [2, item(2, 0)]])
        .breaks(&[WholeSnapshots]);
}

#[test]
fn write_skew_is_a_violation_only_at_serializable() {
    let skew = |level| {
        Story::new()
            .call(0..9, lists(level, &[read(1, &[]), append(2)]))
            .call(0..9, lists(level, &[read(2, &[]), append(1)]))
            .ending_with("check_lists", &[[1, item(2, 1)], [2, item(1, 1)]])
    };
    skew(Level::RepeatableRead).breaks(&[]);
    skew(Level::Serializable).breaks(&[Serializable]);
}

#[test]
fn a_read_may_miss_a_commit_only_if_it_began_before_the_acknowledgement() {
    let written =
        || Story::new().call(0..5, snapshot(&[append(1)])).ending_with("check_lists", &[[1, item(1, 0)]]);
    written().call(4..7, snapshot(&[read(1, &[])])).breaks(&[]);
    written().in_doubt().call(6..7, snapshot(&[read(1, &[])])).breaks(&[]);
    written().call(6..7, snapshot(&[read(1, &[])])).breaks(&[FreshReads]);
}

#[test]
fn a_tally_counts_each_bump_once_in_all_its_rows() {
    let bumped = || Story::new().call(0..5, Call::Tallies(tallies::Call::Bump { tally: 0 }));
    let sees =
        |totals: [i64; 8]| Call::Tallies(tallies::Call::Read { tally: 0, totals: Some(totals.to_vec()) });
    bumped().call(1..2, sees([0; 8])).call(1..2, sees([1; 8])).breaks(&[]);
    bumped().call(6..7, sees([0; 8])).breaks(&[FreshReads]);
    let glance = tallies::Call::Glance { tally: 0, row: 3, totals: Some(vec![0; 8]) };
    bumped().call(6..7, Call::Tallies(glance)).breaks(&[FreshReads]);
    let seized = |locked: i64, next: i64| {
        let (totals, next_totals) = (Some(vec![locked; 8]), Some(vec![next; 8]));
        let seize = tallies::Call::Seize { tally: 0, row: 3, style: 0, totals, next_totals };
        let story = bumped().call(5..6, Call::Tallies(tallies::Call::Bump { tally: 1 }));
        story.call(7..8, Call::Tallies(seize)).with(|last| last.outcome = Outcome::RolledBack)
    };
    seized(1, 1).breaks(&[]);
    seized(0, 1).breaks(&[FreshReads]);
    seized(1, 0).breaks(&[FreshReads]);
    bumped().call(6..7, sees([2; 8])).breaks(&[NeverHalfApplied]);
    bumped().call(1..2, sees([1, 1, 1, 1, 0, 0, 0, 0])).breaks(&[WholeSnapshots]);
    bumped().ending_with("check_tallies", &[[0, 0]; 8]).breaks(&[Durable]);
    bumped().in_doubt().ending_with("check_tallies", &[[0, 0]; 8]).breaks(&[]);
}

#[test]
fn money_neither_appears_nor_vanishes() {
    let total = |first: [i64; 2]| {
        let balances =
            first.into_iter().chain([bank::OPENING_BALANCE; bank::ACCOUNTS as usize - 2]).collect();
        Call::Bank(bank::Call::Total {
            level: Level::Default,
            path: bank::Path::Scan,
            balances: Some(balances),
        })
    };
    Story::new().call(0..1, total([90, 110])).breaks(&[]);
    Story::new().call(0..1, total([90, 100])).breaks(&[WholeSnapshots]);
    Story::new().call(0..1, total([-10, 210])).breaks(&[Constraints]);
    let transfer =
        bank::Call::Transfer { level: Level::Default, style: bank::Style::Delta, from: 0, to: 1, amount: 5 };
    Story::new().call(0..1, Call::Bank(transfer)).breaks(&[NoLostUpdate]);
}

#[test]
fn a_counter_sells_down_to_exactly_its_bound() {
    let sell = |quantity| {
        Call::Stock(stock::Call::Sell { level: Level::Default, counter: 0, quantity, guarded: false })
    };
    let all_but_one = || Story::new().call(0..5, sell(stock::CAPACITY - 1));
    all_but_one().call(1..2, sell(2)).failing("23514").breaks(&[]);
    all_but_one().call(6..7, sell(1)).failing("23514").breaks(&[Counters]);
    // Refused on account of a pending sale that never committed.
    all_but_one().failing("40001").call(1..2, sell(2)).failing("23514").breaks(&[Counters]);
    let oversold = all_but_one().call(0..5, sell(2)).ending_with("check_stock", &[[0, -1]]);
    oversold.ending_with("check_sales", &[[0, 1, stock::CAPACITY - 1], [0, 2, 2]]).breaks(&[Counters]);
    let count = |seen| Call::Stock(stock::Call::Count { counter: 0, remaining_and_sold: Some(seen) });
    Story::new().call(0..1, count((-1, stock::CAPACITY + 1))).breaks(&[Counters]);
    Story::new().call(0..1, count((1, stock::CAPACITY))).breaks(&[WholeSnapshots]);
}

#[test]
fn guarded_transactions_run_one_at_a_time() {
    use guards::Way;
    let both_join = |way, second_sees, bumps| {
        let join = |seen| Call::Guards(guards::Call { guard: 0, way, members_seen: Some(seen) });
        let story = Story::new().call(0..9, join(0)).call(0..9, join(second_sees));
        story.ending_with("check_members", &[[0, 1], [0, 2]]).ending_with("check_guards", &[[0, bumps]])
    };
    both_join(Way::BumpFirst, 1, 2).breaks(&[]);
    both_join(Way::BumpFirst, 1, 1).breaks(&[NoLostUpdate]);
    both_join(Way::BumpFirst, 0, 2).breaks(&[Counters]);
    both_join(Way::ForUpdate, 0, 0).breaks(&[Locks]);
    both_join(Way::Serializable, 0, 0).breaks(&[Serializable]);
}

#[test]
fn no_seat_is_given_twice() {
    let take = || Call::Seats(seats::Call { hall: 0, taken: vec![7] });
    let sold = || Story::new().call(0..9, take()).ending_with("check_seats", &[[0, 7, 1]]);
    sold().call(0..9, take()).failing("40001").breaks(&[]);
    sold().call(0..9, take()).breaks(&[Locks]);
}

#[test]
fn a_name_goes_to_exactly_one() {
    let register = || Call::Names(names::Call::Register { name: 7 });
    let look_up =
        |owners: &[i64]| Call::Names(names::Call::LookUp { name: 7, owners: Some(owners.to_vec()) });
    let taken = || Story::new().call(0..5, register()).ending_with("check_names", &[[1, 7]]);
    taken().call(1..6, register()).failing("23505").call(6..7, look_up(&[1])).breaks(&[]);
    taken()
        .call(1..6, register())
        .ending_with("check_names", &[[2, 7]])
        .breaks(&[Constraints, NeverHalfApplied]);
    taken().call(6..7, look_up(&[])).breaks(&[FreshReads]);
    taken().call(6..7, look_up(&[9])).breaks(&[NeverHalfApplied]);
    Story::new().call(0..1, register()).failing("23505").breaks(&[Constraints]);
}

#[test]
fn no_child_outlives_its_parent() {
    let adopt =
        |cascades| Story::new().call(0..1, Call::Families(families::Call::Adopt { parent: 7, cascades }));
    adopt(false).ending_with("check_children", &[[1, 7, 0]]).ending_with("check_parents", &[[7]]).breaks(&[]);
    adopt(false).breaks(&[Constraints]);
    adopt(true).breaks(&[]);
    adopt(true).ending_with("check_children", &[[1, 0, 7]]).breaks(&[Constraints]);
    let visit = families::Call::Visit { parent: 7, parents_and_children: Some((0, 1)) };
    Story::new().call(0..1, Call::Families(visit)).breaks(&[Constraints]);
}

#[test]
fn a_large_write_is_seen_whole() {
    let rewritten = || Story::new().call(0..5, Call::Chores(chores::Call::Rewrite));
    let sees =
        |editions: &[(i64, i64)]| Call::Chores(chores::Call::Proofread { editions: Some(editions.to_vec()) });
    let [old, new] = [0, 1].map(|edition| sees(&[(edition, chores::PAGES)]));
    rewritten().call(1..2, old.clone()).call(6..7, new.clone()).breaks(&[]);
    rewritten().call(1..2, sees(&[(0, 1), (1, chores::PAGES - 1)])).breaks(&[WholeSnapshots]);
    rewritten().call(6..7, old).breaks(&[FreshReads]);
    rewritten().failing("40001").call(6..7, new).breaks(&[NeverHalfApplied]);
}

#[test]
fn a_large_write_that_queued_lands_once() {
    let posted = || Story::new().call(0..5, Call::Chores(chores::Call::Post { poster: 3 }));
    posted().ending_with("check_posters", &[[3, 1]]).breaks(&[]);
    posted().ending_with("check_posters", &[[3, 2]]).breaks(&[NeverHalfApplied]);
}

#[test]
fn an_advisory_lock_has_one_holder_and_is_lost_only_after_its_lease() {
    let step = |tenure, number| Call::Tenures(tenures::Call::Step { tenure, number: Some(number) });
    let lock = || Call::Tenures(tenures::Call::Lock { waits: true, got: true });
    let overtaken =
        || Story::new().call(0..1, lock()).call(0..1, lock()).call(1..2, step(1, 1)).call(2..3, step(2, 2));
    overtaken().call(3..4, step(2, 3)).breaks(&[]);
    overtaken().call(3..4, step(2, 2)).breaks(&[NoLostUpdate]);
    overtaken().call(3..4, step(1, 3)).breaks(&[Locks]);
    overtaken().call(3..15 * SECOND, step(1, 3)).failing("55000").breaks(&[]);
    overtaken().call(3..4, step(1, 3)).failing("55000").breaks(&[Locks]);
    overtaken().ending_with("check_steps", &[[0, 2]]).breaks(&[]);
    overtaken().ending_with("check_steps", &[[0, 1]]).breaks(&[NoLostUpdate]);
    let shared = |at| Story::new().call(0..1, lock()).call(2..3, lock()).call(at..9, step(1, 1));
    shared(2).breaks(&[]);
    shared(4).breaks(&[Locks]);
}

#[test]
fn a_delta_survives_a_new_title_but_not_a_new_price() {
    let story = |prices: [i64; 2], title| {
        Story::new()
            .call(0..9, Call::Prices(prices::Call::Buy { row: 0, pause_ms: 0, prices: prices.to_vec() }))
            .call(1..2, Call::Prices(prices::Call::Retitle { row: 0 }))
            .call(3..4, Call::Prices(prices::Call::Reprice { row: 0, price_and_takings: Some((1, 0)) }))
            .ending_with("check_prices", &[[0, 1, title, 1]])
    };
    story([1, 1], 1).breaks(&[]);
    story([0, 0], 1).breaks(&[Counters]);
    story([1, 0], 1).breaks(&[WholeSnapshots]);
    story([1, 1], 0).breaks(&[NoLostUpdate]);
}

#[test]
fn the_catalog_changes_with_its_transaction_at_every_gateway() {
    let inspected = |grants, seen, default| {
        let inspect = offices::Call::Inspect { office: 0, edition_and_granted: Some(seen), default };
        let story = Story::new().call(0..1, Call::Offices(offices::Call::Change { office: 0, grants }));
        story.call(2..3, Call::Offices(inspect))
    };
    inspected(true, (1, 1), Some(1)).breaks(&[]);
    inspected(true, (1, 1), Some(0)).breaks(&[Catalog]);
    inspected(true, (1, 1), None).failing("42501").breaks(&[Catalog]);
    inspected(true, (0, 0), None).failing("42501").breaks(&[FreshReads]);
    inspected(false, (1, 0), None).failing("42501").breaks(&[]);
    inspected(false, (1, 0), Some(1)).breaks(&[Catalog]);
    let ended = |edition| inspected(true, (1, 1), Some(1)).ending_with("check_register", &[[0, edition, 1]]);
    ended(1).breaks(&[]);
    ended(0).breaks(&[Catalog]);
    ended(1).ending_with("check_office_0", &[[1]]).breaks(&[NeverHalfApplied]);
}

#[test]
fn a_row_is_as_new_as_the_one_that_names_it() {
    let passed = |seen, legs| {
        let pass = Call::Batons(batons::Call { next_holder: Some(-2), seen: vec![seen] });
        Story::new().call(0..1, pass).ending_with("check_batons", &[[0, -2, legs]])
    };
    passed((0, 0), 1).breaks(&[]);
    passed((1, 0), 0).failing("40001").breaks(&[WholeSnapshots]);
    passed((0, 0), 0).breaks(&[NoLostUpdate]);
}

#[test]
fn a_dropped_database_takes_no_more_writes() {
    let trespass = || Story::new().call(0..1, Call::Tenants(tenants::Call::Trespass));
    trespass().failing("3D000").breaks(&[]);
    trespass().breaks(&[Catalog]);
}

#[test]
fn a_fault_may_only_surface_as_a_retryable_error() {
    let failing = |code| Story::new().call(0..1, nothing_much()).failing(code);
    failing("40P01").breaks(&[]);
    // Doubt is for commits alone.
    ["40003", "XX000", "23505"].into_iter().for_each(|code| failing(code).breaks(&[HonestErrors]));
}

#[test]
fn a_read_is_answered_in_time_unless_its_own_gateway_is_silent() {
    let waiting = |seconds, silent_gateway| {
        let mut story = Story::new().call(0..1, nothing_much());
        story.0.silences.push((silent_gateway, 0..3 * SECOND));
        story.with(|last| last.slowest_read = Some(0..seconds * SECOND))
    };
    waiting(2, 1).breaks(&[]);
    waiting(3, 1).breaks(&[ReadLimit]);
    waiting(3, 0).breaks(&[]);
    waiting(10, 0).breaks(&[ReadLimit]);
}

/// What the strict verdicts on time say of `story`, with a fault from the 10th second to the 20th.
fn timed(mut story: Story, gateways_hit: &[usize], is_single: bool, stall: Option<Span>) -> String {
    let ([kind, target, detail], gateways_hit) = (Default::default(), gateways_hit.to_vec());
    story.0.faults.push(Fault {
        kind,
        target,
        detail,
        span: 10 * SECOND..20 * SECOND,
        gateways_hit,
        is_single,
    });
    story.0.stalls.extend(stall);
    match time::check(&story.0) {
        time::Verdicts { violations, .. } if !violations.is_empty() => format!("{:?}", violations[0].promise),
        time::Verdicts { doubts, .. } if !doubts.is_empty() => "could not tell".to_owned(),
        _ => "held".to_owned(),
    }
}

#[test]
fn a_gap_of_a_second_after_a_single_fault_fails_unless_the_machine_stalled() {
    let success = |story: Story, at| story.call(at..at, nothing_much()).with(|last| last.probe = true);
    let gap = |length| success(success(Story::new(), 11 * SECOND), 11 * SECOND + length);
    assert_eq!(timed(gap(SECOND - 1), &[], true, None), "held");
    assert_eq!(timed(gap(SECOND), &[1], true, None), "Gap");
    assert_eq!(timed(gap(12 * SECOND), &[0], true, None), "held");
    assert_eq!(timed(gap(4 * SECOND), &[], false, None), "held");
    let stall = || Some(11 * SECOND + SECOND / 2..12 * SECOND);
    assert_eq!(timed(gap(3 * SECOND / 2), &[], true, stall()), "could not tell");
    assert_eq!(timed(gap(4 * SECOND), &[], true, stall()), "Gap");
}

#[test]
fn only_a_fault_of_its_own_gateway_excuses_a_slow_read() {
    let read_from = |start: u64| {
        let span = start * SECOND..(start + 3) * SECOND;
        let mut story = Story::new().call(span.clone(), nothing_much());
        story.0.silences.push((0, span.clone()));
        story.with(|last| last.slowest_read = Some(span))
    };
    assert_eq!(timed(read_from(11), &[0], true, None), "held");
    assert_eq!(timed(read_from(11), &[1], false, None), "ReadLimit");
    assert_eq!(timed(read_from(1), &[0], true, None), "ReadLimit");
    assert_eq!(timed(read_from(1), &[0], true, Some(2 * SECOND..3 * SECOND)), "could not tell");
}

#[test]
fn a_rolling_restart_gives_an_open_transaction_a_second() {
    let cut_short = |kind: &str, lasted| {
        let mut story = Story::new().call(0..lasted, nothing_much()).with(|last| last.opened = true);
        let (kind, [target, detail]) = (kind.into(), Default::default());
        story.0.faults.push(Fault {
            kind,
            target,
            detail,
            span: 0..9 * SECOND,
            gateways_hit: Vec::new(),
            is_single: false,
        });
        story.failing("08006")
    };
    cut_short("kill", 1).breaks(&[]);
    cut_short("rolling-restart", SECOND).breaks(&[]);
    cut_short("rolling-restart", 1).breaks(&[Drains]);
}

#[test]
fn a_history_without_an_end_does_not_pass() {
    Story(History::default()).breaks(&[Recovers]);
}

#[test]
fn a_build_over_a_flawed_row_must_fail_and_one_over_sound_rows_must_not() {
    let call = |is_flawed, step| {
        Call::Builds(builds::Call {
            site: builds::Site { number: 1, rule: builds::Rule::UniqueIndex, is_flawed },
            step,
        })
    };
    let build = |is_flawed| Story::new().call(0..1, call(is_flawed, builds::Step::Build));
    build(true).breaks(&[Constraints]);
    build(true).failing("23505").breaks(&[]);
    build(false).breaks(&[]);
    build(false).failing("23505").breaks(&[HonestErrors]);
    let count = |found| build(false).call(2..3, call(false, builds::Step::Count { found: Some(found) }));
    count(builds::ROWS).breaks(&[]);
    count(builds::ROWS - 1).breaks(&[WholeSnapshots]);
}

#[test]
fn a_backup_is_the_state_at_one_moment_while_it_ran() {
    // Names 10 and 20 are registered one after the other.
    let story = |span, marks: &[[i64; 1]], names: &[[i64; 2]]| {
        let register = |story: Story, span, name| {
            story.call(span, Call::Names(names::Call::Register { name })).with(|last| last.marked = true)
        };
        let mut story = register(register(Story::new(), 10..20, 10), 30..40, 20)
            .ending_with("check_marks", &[[1], [2]])
            .ending_with("check_names", &[[1, 10], [2, 20]]);
        let restored = Story::new().ending_with("check_marks", marks).ending_with("check_names", names);
        story.0.backups.push(crate::history::Backup { span, tables: restored.0.final_state.unwrap() });
        story
    };
    story(0..50, &[], &[]).breaks(&[]);
    story(25..50, &[[1]], &[[1, 10]]).breaks(&[]);
    story(25..50, &[], &[]).breaks(&[Backups]);
    story(0..50, &[[2]], &[[2, 20]]).breaks(&[Backups]);
    story(0..25, &[[1], [2]], &[[1, 10], [2, 20]]).breaks(&[Backups]);
    story(25..50, &[[1]], &[[1, 10], [2, 20]]).breaks(&[Backups]);
}

#[test]
fn notifications_are_those_of_commits_in_their_order() {
    use notifications::Call::{Hear, Listen, Send};
    // Operations 3 and 4 overlap, 5 follows both, and 6 fails.
    let heard = |first: &[i64], second: &[i64]| {
        let mut story =
            Story::new().call(0..1, Call::Notifications(Listen)).call(0..1, Call::Notifications(Listen));
        for span in [2..4, 3..5, 6..7, 8..9] {
            story = story.call(span, Call::Notifications(Send { commits: true }));
        }
        let hear = |listener, heard: &[i64]| Call::Notifications(Hear { listener, heard: heard.to_vec() });
        story.failing("40001").call(10..11, hear(1, first)).call(10..11, hear(2, second))
    };
    heard(&[4, -4, 3, -3, 5, -5], &[4, -4, 3]).breaks(&[]);
    heard(&[3, -3, 5, -5], &[]).breaks(&[Notifications]);
    heard(&[3, -3, 5, -5, 4, -4], &[]).breaks(&[Notifications]);
    heard(&[3, -3, 3, -3], &[]).breaks(&[Notifications]);
    heard(&[3, 4, -3, -4], &[]).breaks(&[Notifications]);
    heard(&[3, -3, 4, -4, 5, -5, 6, -6], &[]).breaks(&[Notifications]);
    heard(&[3, -3, 4, -4, 5, -5], &[4, -4, 3, -3, 5, -5]).breaks(&[Notifications]);
    heard(&[3, -3, 4, -4], &[4, -4, 3, -3]).breaks(&[Notifications]);
}

#[test]
fn each_statement_at_read_committed_is_fresh_and_whole() {
    use rolls::Call::{Count, Enrol, Pay};
    let enrol = |asked_at, last| {
        Call::Rolls(Enrol { roll: 0, lock: rolls::Lock::None, last: Some((asked_at, last)) })
    };
    let second = |asked_at, last| {
        let first = Story::new().call(0..10, enrol(1, 0)).ending_with("check_rolls", &[[0, 1, 0]]);
        first.call(5..30, enrol(asked_at, last))
    };
    second(20, 1).ending_with("check_rolls", &[[0, 2, 0]]).breaks(&[]);
    second(6, 0).failing("23505").breaks(&[]);
    second(20, 0).failing("23505").breaks(&[FreshReads]);
    second(20, 1).failing("23505").breaks(&[Constraints]);
    second(6, 0).failing("23505").with(|last| last.marked = true).breaks(&[Constraints]);
    second(6, 0).breaks(&[Constraints]);

    let paid = || Story::new().call(0..1, Call::Rolls(Pay { from: 0, to: 1, amount: 5 }));
    paid().ending_with("check_purses", &[[0, -5], [1, 5]]).breaks(&[]);
    paid().ending_with("check_purses", &[[0, -5], [1, 0]]).breaks(&[NoLostUpdate]);
    Story::new().call(0..1, Call::Rolls(Count { totals: vec![0, -5] })).breaks(&[WholeSnapshots]);
}

#[test]
fn a_lock_keeps_others_out_or_its_holder_does_not_commit() {
    use rolls::Call::{Enrol, Watch};
    let (roll, lock) = (0, rolls::Lock::Row);
    let watch =
        |lasts: &[i64]| Story::new().call(0..1, Call::Rolls(Watch { roll, lock, lasts: lasts.to_vec() }));
    watch(&[3, 3]).breaks(&[]);
    watch(&[3, 4]).failing("40001").breaks(&[]);
    watch(&[3, 4]).breaks(&[Locks]);

    let enrol = Call::Rolls(Enrol { roll, lock, last: Some((1, 0)) });
    let twice = || Story::new().call(0..5, enrol.clone()).call(0..5, enrol.clone());
    twice().failing("40001").ending_with("check_rolls", &[[0, 1, 1]]).breaks(&[]);
    twice().ending_with("check_rolls", &[[0, 1, 1], [0, 1, 2]]).breaks(&[Locks]);
}

#[test]
fn a_stream_has_each_committed_transaction_once_and_in_order() {
    // Operations 1 and 2 overlap, 3 follows both, and 4 fails.
    let story = |transactions: &[&[i64]]| {
        let mut story = Story::new().ending_with("check_marks", &[[1], [2], [3]]);
        for span in [0..20, 10..30, 40..50, 60..70] {
            story = story.call(span, snapshot(&[])).with(|last| last.marked = true);
        }
        for (after, marks) in (0..).zip(transactions) {
            story.0.published.push(Published {
                after,
                end: after + 1,
                marks: marks.to_vec(),
                balances: None,
            });
        }
        let marks = BTreeSet::from_iter(transactions.concat()).into_iter().map(|mark| vec![mark]).collect();
        story.0.mirror.copy.insert("check_marks".into(), marks);
        story.0.mirror.original.insert("check_marks".into(), vec![vec![1], vec![2], vec![3]]);
        story.failing("40001")
    };
    story(&[&[2], &[1], &[3]]).breaks(&[]);
    story(&[&[1], &[3], &[2]]).breaks(&[Feed]);
    story(&[&[1], &[3]]).breaks(&[Feed]);
    story(&[&[1, 2], &[3]]).breaks(&[Feed]);
    story(&[&[1], &[2], &[1], &[3]]).breaks(&[Feed]);
    story(&[&[1], &[2], &[3], &[4]]).breaks(&[Feed]);
    let mut torn = story(&[&[1], &[2], &[3]]);
    torn.0.published[0].balances = Some(vec![1]);
    torn.breaks(&[Feed]);
}
