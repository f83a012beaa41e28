//! The judge must raise an alarm at a history that has been tampered with, and a seed must repeat.

use super::scene::{ACCOUNTS, Client, Delivery, Level, Line, Lock, Mode, Schema, Step, Traits, Transaction};
use super::*;
use crate::configuration::{Configuration, Target, Word};
use crate::simulated::Simulated;

/// A client's one transaction: its statements, each with the millisecond at which it is sent, and that of its commit.
type Plan<'a> = (&'a [(u64, &'a str)], u64);

fn scene_of(has_postgresql_read_committed: bool, level: Level, clients: &[Plan]) -> Scene {
    let step = |&(at, text): &(u64, &str)| {
        let is_lock = text.ends_with("FOR UPDATE");
        let locks = Vec::from_iter(is_lock.then(|| Lock {
            row: (ACCOUNTS, 1),
            mode: Mode::Update,
            proof: "SELECT 1".into(),
        }));
        let traits =
            Traits { outruns_snapshot: is_lock || !text.starts_with("SELECT"), locks, ..Traits::default() };
        Step {
            lines: vec![Line { text: text.into(), copy_data: None, at: Duration::from_millis(at) }],
            traits,
            ..Step::default()
        }
    };
    let transaction = |(client, (steps, end)): (usize, &Plan)| Transaction {
        client,
        delivery: Delivery::Interactive,
        is_block: true,
        ending: "COMMIT",
        ends_at: Duration::from_millis(*end),
        lingers: Duration::ZERO,
        steps: steps.iter().map(step).collect(),
    };
    Scene {
        has_postgresql_read_committed,
        tiny_sizes: None,
        is_hot: false,
        rehearsals: 0,
        schema: Schema { rows: 3, has_citext: false, partitioned: None, additions: Vec::new() },
        clients: vec![
            Client { gateway: 0, level, prepares: false, is_clerk: false, timeout: None };
            clients.len()
        ],
        transactions: clients.iter().enumerate().map(transaction).collect(),
        cancels: Vec::new(),
    }
}

/// Whether the judge objects, if what was played as one scene is said to have been another.
fn is_wrong(played: &Scene, claimed: &Scene, tamper: impl FnOnce(&mut [performance::Record])) -> bool {
    let mut performance = performance::perform(played).unwrap();
    tamper(performance.records.as_mut().unwrap());
    match assess(claimed, &mut performance, &mut None).unwrap() {
        Finding::Fault(complaint) => complaint.kind == "a wrong answer",
        Finding::NoVerdict => panic!("there is no verdict"),
        Finding::Nothing => false,
    }
}

const READ: &str = "SELECT amount FROM accounts WHERE id = 1";
const READ_OTHER: &str = "SELECT amount FROM accounts WHERE id = 2";
const WRITE: &str = "UPDATE accounts SET amount = 8 WHERE id = 1";
const WRITE_OTHER: &str = "UPDATE accounts SET amount = 9 WHERE id = 2";

#[test]
fn write_skew_is_wrong_only_if_it_is_serializable() {
    let at = |level| {
        scene_of(
            false,
            level,
            &[(&[(0, READ_OTHER), (40, WRITE)], 80), (&[(20, READ), (60, WRITE_OTHER)], 100)],
        )
    };
    assert!(!is_wrong(&at(Level::RepeatableRead), &at(Level::RepeatableRead), |_| ()));
    assert!(is_wrong(&at(Level::RepeatableRead), &at(Level::Serializable), |_| ()));
}

#[test]
fn a_read_that_does_not_repeat_and_a_lost_update_are_wrong_with_one_snapshot() {
    for second in [READ, "UPDATE accounts SET amount = 4 WHERE id = 1"] {
        let with = |setting| {
            scene_of(setting, Level::ReadCommitted, &[(&[(0, READ), (60, second)], 80), (&[(20, WRITE)], 40)])
        };
        assert!(!is_wrong(&with(true), &with(true), |_| ()), "{second}");
        assert!(is_wrong(&with(true), &with(false), |_| ()), "{second}");
    }
}

#[test]
fn a_stale_read_and_a_lost_commit_are_wrong() {
    for setting in [false, true] {
        let scene = scene_of(setting, Level::ReadCommitted, &[(&[(0, WRITE)], 20), (&[(40, READ)], 60)]);
        assert!(!is_wrong(&scene, &scene, |_| ()));
        assert!(is_wrong(&scene, &scene, |it| it[1].steps[0].answers[0] =
            Some(Ok(vec!["3".into(), "SELECT 1".into()]))));
        let mut played = scene.clone();
        played.transactions[0].ending = "ROLLBACK";
        assert!(is_wrong(&played, &scene, |it| it[0].is_committed = true));
    }
}

#[test]
fn a_locks_holder_must_see_what_was_committed_under_it() {
    const LOCK: &str = "SELECT id FROM accounts WHERE id = 1 FOR UPDATE";
    let scene = scene_of(
        false,
        Level::RepeatableRead,
        &[(&[(0, LOCK), (20, WRITE_OTHER)], 60), (&[(40, LOCK), (80, READ_OTHER)], 100)],
    );
    assert!(!is_wrong(&scene, &scene, |_| ()));
    assert!(is_wrong(&scene, &scene, |it| it[1].steps[1].answers[0] =
        Some(Ok(vec!["4".into(), "SELECT 1".into()]))));
}

fn story_of(seed: u64, scene: &Scene) -> String {
    let complaint = Complaint { kind: "nothing wrong", details: String::new() };
    writing::story(seed, scene, &performance::perform(scene).unwrap(), &complaint)
}

#[test]
fn a_seed_repeats_exactly_and_its_story_can_be_read() {
    for seed in 0..6 {
        let story = story_of(seed, &invention::invent(seed));
        assert_eq!(story, story_of(seed, &invention::invent(seed)));
        crate::story::parse(&story).unwrap();
    }
}

#[test]
fn the_story_of_a_scene_without_a_race_holds() {
    let scene =
        scene_of(true, Level::ReadCommitted, &[(&[(0, WRITE)], 60), (&[(20, WRITE), (80, READ)], 100)]);
    let story = crate::story::parse(&story_of(0, &scene)).unwrap().remove(0);
    let configuration = Configuration::plain(Target::Simulator).with(&[Word::RcPostgresql]);
    let mismatches = crate::telling::tell(
        &story,
        configuration,
        connection::PATIENCE,
        &mut Simulated::start(configuration),
    );
    assert_eq!(Vec::from_iter(mismatches.unwrap().iter().map(ToString::to_string)), [""; 0]);
}
