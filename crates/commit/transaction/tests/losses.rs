//! A gateway whose messages to a checker or a journal are lost, among peers that follow a script.

use futures_util::FutureExt;
use protocol::message::append::{AppendReply, Entry};
use protocol::message::check::{Check, FromChecker, Grant, LockLeaseId, ToChecker};
use protocol::message::cut::Snapshot;
use protocol::message::detour::Detour;
use protocol::message::stream::{Batch, FromRouter, ToRouter};
use protocol::*;
use std::pin::Pin;
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;
use transaction::{Config, Database, Isolation};

const TURN: Duration = Duration::from_millis(5);

/// One commit, which is never ordered. The router and both journals answer, and the checker only when told to.
struct Scene {
    database: Database,
    context: Context,
    commit: Pin<Box<dyn Future<Output = ()>>>,
    router: NodeId,
    checker: NodeId,
    journals: [NodeId; 2],
    epoch: Epoch,
    subscription: Option<(u64, Epoch)>,
    grants: bool,
    checks: Vec<Check>,
    /// Each with its journal, and the epoch at which it was sent.
    entries: Vec<(NodeId, Epoch, Entry)>,
}

impl Scene {
    fn new(seed: u64) -> Scene {
        Scene::with(seed, Config::default())
    }

    fn with(seed: u64, config: Config) -> Scene {
        let mut topology = Topology::empty(1);
        let [router, checker, first, second] = [Role::Router, Role::Checker, Role::Journal, Role::Journal]
            .map(|role| topology.add_node(NodeSpec::new(role, "", "elsewhere")));
        topology.shards = RangeMap::even(vec![vec![router]]);
        topology.checkers = RangeMap::even(vec![Some(PartitionOwner { node: checker, incarnation: 1 })]);
        for (id, replica) in [(0, first), (1, second)] {
            topology
                .journals
                .insert(JournalId(id), JournalSpec { replicas: vec![replica], open: true, founding: false });
        }
        let context = Context::new(NodeId::visitor(1), seed, Waker::noop().clone());
        let database = Database::new(context.me, Arc::new(topology), config);
        let transaction = database.begin(Isolation::Snapshot);
        let commit = Box::pin(async move {
            transaction.put(Key::new(0, TableId::FIRST_FOR_SQL, &[]), Default::default()).unwrap();
            panic!("{:?}", transaction.commit().await);
        });
        let (subscription, grants, checks, entries) = Default::default();
        let (journals, epoch) = ([first, second], Epoch(1));
        Scene {
            database,
            context,
            commit,
            router,
            checker,
            journals,
            epoch,
            subscription,
            grants,
            checks,
            entries,
        }
    }

    fn pass(&mut self, millis: u64) {
        for _ in 0..millis / TURN.as_millis() as u64 {
            self.commit.as_mut().now_or_never();
            self.context.now = self.context.now + TURN;
            self.database.tick(&mut self.context).unwrap();
            for (to, message) in std::mem::take(&mut self.context.outbox) {
                if let Some(reply) = self.answer(to, message) {
                    self.database.receive(to, reply, &mut self.context);
                }
            }
            self.epoch = self.epoch.after(TURN);
            if let Some((session, position)) = &mut self.subscription {
                let (session, after) = (*session, std::mem::replace(position, self.epoch));
                let batch = Batch { session, after, through: self.epoch, ..Batch::default() };
                self.database.receive(self.router, FromRouter::Batch(batch).into(), &mut self.context);
            }
        }
    }

    fn answer(&mut self, to: NodeId, message: Message) -> Option<Message> {
        match message {
            Message::ToRouter(ToRouter::Subscribe(subscribe)) => {
                self.subscription = Some((subscribe.session, subscribe.after.epoch));
                None
            }
            Message::ToRouter(ToRouter::GetSnapshot { request, .. }) => {
                Some(FromRouter::Snapshot { request, snapshot: Snapshot::at(self.epoch) }.into())
            }
            Message::ToChecker(ToChecker::Check(check)) => self.note_check(check),
            Message::Detour(Detour::Pass { to, letter }) => match Detour::open(self.context.me, &letter)? {
                Message::ToChecker(ToChecker::Check(check)) if to == self.checker => self.note_check(check),
                _ => None,
            },
            Message::Append(append) => {
                self.entries.extend(append.entry.map(|entry| (to, self.epoch, entry)));
                Some(AppendReply::Durable { number: append.number, term: 1 }.into())
            }
            _ => None,
        }
    }

    fn note_check(&mut self, check: Check) -> Option<Message> {
        let Check { attempt, revision, deadline, .. } = check;
        let grant = Grant { snapshot: check.read_write_set.snapshot, deadline, lease_id: LockLeaseId(1) };
        self.checks.push(check);
        self.grants.then(|| FromChecker::Checked { attempt, revision, result: Ok(grant) }.into())
    }

    /// Goes on until an attempt has just begun that has over a second for its check.
    fn stretch_deadline(&mut self) {
        while self.checks.last().is_none_or(|check| check.deadline.since(self.epoch) < Duration::from_secs(1))
        {
            self.pass(5);
        }
    }

    /// The time that each entry had when it was sent.
    fn millis_given(&self) -> Vec<u128> {
        self.entries.iter().map(|(_, sent, entry)| entry.deadline.since(*sent).as_millis()).collect()
    }

    /// Whether the last check is sent again within 50 ms of `event`.
    fn repeats_check_after(&mut self, event: impl FnOnce(&mut Scene)) -> bool {
        let last = self.checks.pop().unwrap();
        self.checks.clear();
        event(self);
        self.pass(50);
        self.checks.iter().any(|it| it.attempt == last.attempt && it.revision > last.revision)
    }
}

#[test]
fn a_check_that_was_lost_with_its_connection_is_repeated() {
    let mut scene = Scene::new(1);
    scene.stretch_deadline();
    assert!(scene.repeats_check_after(|it| it.database.disconnected(it.checker, &mut it.context)));
    assert!(!scene.repeats_check_after(|it| it.database.disconnected(it.router, &mut it.context)));
}

#[test]
fn so_is_one_that_went_by_a_way_that_has_been_left() {
    let mut scene = Scene::new(1);
    scene.stretch_deadline();
    let pong =
        Detour::Passed { from: scene.checker, letter: codec::encode(&Message::from(Detour::Pong)).into() };
    assert!(scene.repeats_check_after(|it| it.database.receive(
        it.journals[0],
        pong.into(),
        &mut it.context
    )));
    assert!(scene.repeats_check_after(|it| it.database.receive(
        it.checker,
        Detour::Pong.into(),
        &mut it.context
    )));
}

#[test]
fn slow_checks_do_not_stretch_the_wait_for_an_append_that_is_lost() {
    // Only in the first half of its timeout is a commit hurried.
    let mut scene = Scene::with(1, Config { commit_timeout: Duration::from_secs(10), ..Config::default() });
    scene.stretch_deadline();
    scene.grants = true;
    scene.pass(4_000);
    let given = scene.millis_given();
    // If none is ever ordered, the time may really be too short.
    assert!(matches!(given[..], [..300, ..300, 450..550, 950..1050, ..]), "{given:?}");
}

#[test]
fn nor_do_they_with_the_usual_timeout() {
    let mut scene = Scene::new(1);
    scene.stretch_deadline();
    scene.grants = true;
    scene.database.disconnected(scene.checker, &mut scene.context);
    scene.pass(1_200);
    let given = scene.millis_given();
    assert!(matches!(given[..], [..300, ..300, 450..550, ..]), "{given:?}");
}

#[test]
fn attempts_that_are_cut_short_use_up_none_of_the_timeout() {
    let mut scene = Scene::new(1);
    scene.grants = true;
    scene.pass(9_000);
    let given = scene.millis_given();
    assert!(given.iter().filter(|millis| **millis > 1_900).count() >= 4, "{given:?}");
}

#[test]
#[should_panic(expected = "Err(")]
fn yet_a_commit_that_is_never_ordered_gives_up() {
    let mut scene = Scene::new(1);
    scene.grants = true;
    scene.pass(13_000);
}

#[test]
fn a_commit_that_has_used_half_of_its_timeout_is_not_hurried() {
    let mut scene = Scene::new(1);
    scene.pass(2_600);
    scene.grants = true;
    scene.pass(2_200);
    let (_, sent, entry) = scene.entries.first().expect("another attempt has begun");
    assert!(entry.deadline.since(*sent) > Duration::from_secs(1), "{sent} to {}", entry.deadline);
}

#[test]
fn a_journal_whose_connection_has_broken_is_shunned_although_it_answers() {
    for seed in 0..20 {
        let mut scene = Scene::new(seed);
        scene.pass(30);
        scene.database.disconnected(scene.journals[0], &mut scene.context);
        scene.grants = true;
        scene.pass(900);
        assert!(!scene.entries.is_empty());
        assert!(scene.entries.iter().all(|(journal, ..)| *journal == scene.journals[1]), "seed {seed}");
    }
}
