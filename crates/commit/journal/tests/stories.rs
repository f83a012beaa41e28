//! Three replicas of a journal, between one gateway and one router.

use consensus::MemoryDisk;
use journal::{Config, Journal};
use protocol::message::Credit;
use protocol::message::append::{Append, AppendReply, BasedAppend, Entry, KeepCut};
use protocol::message::cut::{FromSequencer, GetUncovered, ToSequencer, Uncovered};
use protocol::message::tail::{Fetch, FromJournal, Missing, Slice, Tail, ToJournal, Trim};
use protocol::{
    AttemptId, Basis, Change, Context, CutId, Epoch, Generation, JournalId, JournalSpec, Key, KeyRange,
    Message, Node, NodeId, Operation, Position, Topology,
};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

/// Plays both the gateway and the router.
const US: NodeId = NodeId(9);
const JOURNAL: JournalId = JournalId(0);

struct Rig {
    replicas: Vec<Option<(Journal, Context)>>,
    network: Vec<(NodeId, NodeId, Message)>,
    received: Vec<Message>,
    term: u64,
}

fn range(start: &str, end: &str) -> KeyRange {
    KeyRange { start: Key::from(start.as_bytes()), end: Key::from(end.as_bytes()) }
}

/// One letter for each key, and a space between entries.
fn keys(slice: &Slice) -> String {
    let letters = |entry: &Entry| entry.changes.iter().map(|change| char::from(change.key[0])).collect();
    slice.entries.iter().map(|(_, entry)| letters(entry)).collect::<Vec<String>>().join(" ")
}

impl Rig {
    /// Replica 0 leads.
    fn new(config: Config) -> Rig {
        let replicas = vec![NodeId(0), NodeId(1), NodeId(2)];
        let mut topology = Topology::empty(7);
        topology
            .journals
            .insert(JOURNAL, JournalSpec { replicas: replicas.clone(), open: true, founding: true });
        let start = |me| {
            let journal = Journal::open(
                me,
                Arc::new(topology.clone()),
                Box::new(MemoryDisk::default()),
                config.clone(),
            );
            Some((journal.unwrap(), Context::new(me, me.0, Waker::noop().clone())))
        };
        let mut rig = Rig {
            replicas: replicas.into_iter().map(start).collect(),
            network: vec![],
            received: vec![],
            term: 2,
        };
        rig.run(298);
        // A leader appends nothing until a router has tailed it. No story writes these keys.
        rig.tail_in_session(0, 0, range("0", "1"), Credit { consumed_bytes: 0, window_bytes: 10_000 });
        rig.run(2);
        rig
    }

    fn run(&mut self, millis: u64) {
        for _ in 0..millis {
            for (from, to, message) in std::mem::take(&mut self.network) {
                match self.replicas.get_mut(to.0 as usize) {
                    Some(Some((journal, context))) => journal.receive(from, message, context),
                    Some(None) => {}
                    None => self.received.push(message),
                }
            }
            for (journal, context) in self.replicas.iter_mut().flatten() {
                context.now = context.now + Duration::from_millis(1);
                journal.tick(context).unwrap();
                self.network.extend(context.outbox.drain(..).map(|(to, message)| (context.me, to, message)));
            }
        }
    }

    fn send(&mut self, replica: u64, message: impl Into<Message>) {
        self.network.push((US, NodeId(replica), message.into()));
    }

    fn append(&mut self, replica: u64, number: u64, keys: &str) {
        let attempt = AttemptId { gateway: US, number };
        let changes =
            keys.as_bytes().chunks(1).map(|key| Change { key, attempt, operation: Operation::Delete });
        let entry = Entry { deadline: Epoch(100), generation: Generation(0), changes: changes.collect() };
        self.send(replica, Append { number, term: self.term, entry: Some(entry), ..Append::default() });
    }

    fn tail(&mut self, replica: u64, range: KeyRange, consumed_bytes: u64, window_bytes: u64) {
        self.tail_in_session(replica, 1, range, Credit { consumed_bytes, window_bytes });
    }

    fn tail_in_session(&mut self, replica: u64, session: u64, range: KeyRange, credit: Credit) {
        self.send(
            replica,
            ToJournal::Tail(Tail {
                session,
                range,
                after: 0,
                passed: Epoch(0),
                covered: Position::default(),
                settled: Position::default(),
                credit,
            }),
        );
    }

    fn notice(&mut self, epoch: u64, trim: Trim) {
        (0..3).for_each(|replica| {
            self.send(
                replica,
                ToJournal::Notice {
                    topology_version: 0,
                    trim,
                    cut: CutId { epoch: Epoch(epoch), ..CutId::default() },
                },
            )
        });
        self.run(1);
    }

    fn fetch(&mut self, replica: u64, through: Position) -> Result<String, Missing> {
        let range = KeyRange::all();
        self.send(
            replica,
            ToJournal::Fetch(Fetch { id: 1, journal: JOURNAL, range, after: 0, through, limit_bytes: 1000 }),
        );
        self.run(2);
        match self.received.pop() {
            Some(Message::FromJournal(FromJournal::Fetched { slice, .. })) => slice.map(|slice| keys(&slice)),
            other => panic!("expected the answer to a fetch, not {other:?}"),
        }
    }

    /// What reaches us in the next while: slices with entries, a `+` if unfinished, and replies.
    fn heard(&mut self) -> Vec<String> {
        self.run(50);
        let describe = |message| match message {
            Message::FromJournal(
                FromJournal::SliceWithDigest { slice, .. } | FromJournal::Slice { slice, .. },
            ) if !slice.entries.is_empty() => Some(keys(&slice) + if slice.unfinished { "+" } else { "" }),
            Message::FromJournal(FromJournal::Trimmed { .. }) => Some("trimmed".into()),
            Message::AppendReply(AppendReply::Durable { number, .. }) => Some(format!("durable {number}")),
            Message::AppendReply(AppendReply::Refused { number, .. }) => Some(format!("refused {number}")),
            Message::AppendReply(AppendReply::Kept(epoch)) => Some(format!("kept {}", epoch.0)),
            _ => None,
        };
        self.received.drain(..).filter_map(describe).collect()
    }
}

#[test]
fn appends_of_one_turn_share_a_batch_and_a_router_sees_only_its_keys() {
    let mut rig = Rig::new(Config::default());
    rig.tail(0, range("b", "d"), 0, 10_000);
    rig.append(0, 1, "abc");
    rig.append(0, 2, "x");
    rig.append(0, 3, "cd");
    assert_eq!(rig.heard(), ["bc c", "durable 3"]);
}

#[test]
fn a_lone_append_leaves_at_once_and_those_behind_it_wait_for_company() {
    let mut rig = Rig::new(Config { batch_spacing: Some(Duration::from_millis(10)), ..Config::default() });
    rig.tail(0, KeyRange::all(), 0, 10_000);
    for (number, key) in (1..).zip(["a", "b", "c"]) {
        rig.append(0, number, key);
        rig.run(3);
    }
    assert_eq!(rig.heard(), ["a", "durable 1", "b c", "durable 3"]);
}

#[test]
fn a_slice_that_runs_ahead_of_its_quorum_is_not_called_committed() {
    let mut rig = Rig::new(Config::default());
    rig.tail(0, KeyRange::all(), 0, 10_000);
    assert_eq!(rig.heard(), [""; 0]);
    (rig.replicas[1], rig.replicas[2]) = (None, None);
    rig.append(0, 1, "a");
    rig.run(3);
    let Some(Message::FromJournal(FromJournal::SliceWithDigest { slice, .. })) = rig.received.last() else {
        panic!("expected a slice, not {:?}", rig.received);
    };
    assert!(slice.committed < slice.through, "{slice:?}");
    assert_eq!(rig.heard(), ["a"]);
}

#[test]
fn a_repeated_append_never_enters_the_log_twice() {
    let mut rig = Rig::new(Config::default());
    rig.tail(0, KeyRange::all(), 0, 10_000);
    rig.append(0, 1, "a");
    assert_eq!(rig.heard(), ["a", "durable 1"]);

    rig.notice(99, Trim::default());
    rig.append(0, 1, "a");
    assert_eq!(rig.heard(), [""; 0]);

    rig.replicas[0] = None;
    rig.run(1000);
    (1..3).for_each(|replica| rig.append(replica, 1, "a"));
    assert_eq!(rig.heard(), ["refused 1", "refused 1"], "the new leader has another term");
}

#[test]
fn an_append_that_was_overtaken_is_taken_once() {
    let mut rig = Rig::new(Config::default());
    rig.tail(0, KeyRange::all(), 0, 10_000);
    rig.append(0, 2, "b");
    assert_eq!(rig.heard(), ["b", "durable 2"]);
    rig.append(0, 1, "a");
    assert_eq!(rig.heard(), ["a", "durable 1"]);
    rig.append(0, 1, "a");
    rig.append(0, 2, "b");
    assert_eq!(rig.heard(), [""; 0]);
}

#[test]
fn a_gateway_is_forgotten_only_when_its_appends_can_no_longer_commit() {
    let mut rig = Rig::new(Config::default());
    rig.append(0, 1, "a");
    rig.notice(100, Trim::default());
    rig.append(0, 1, "a");
    assert_eq!(rig.heard(), ["refused 1", "durable 1"]);
}

#[test]
fn a_router_without_credit_is_sent_nothing_and_holds_up_nobody() {
    let mut rig = Rig::new(Config::default());
    rig.tail(0, KeyRange::all(), 0, 1);
    rig.run(2);
    rig.append(0, 1, "a");
    assert_eq!(rig.heard(), ["durable 1"]);
    rig.tail(0, KeyRange::all(), 500, 1);
    assert_eq!(rig.heard(), ["a"]);
}

#[test]
fn answers_that_were_lost_unnoticed_use_up_no_credit() {
    let mut rig = Rig::new(Config::default());
    for _ in 0..10 {
        rig.tail(0, KeyRange::all(), 0, 500);
        rig.run(2);
    }
    rig.append(0, 1, "a");
    assert_eq!(rig.heard(), ["a", "durable 1"]);
}

#[test]
fn a_follower_serves_what_matches_the_cut_and_nothing_else() {
    let mut rig = Rig::new(Config::default());
    rig.append(0, 1, "a");
    rig.heard();
    rig.replicas[0] = None;
    assert_eq!(rig.fetch(1, Position { index: 4, term: 2 }), Ok("a".into()));
    assert_eq!(rig.fetch(1, Position { index: 4, term: 3 }), Err(Missing::Unavailable));
    assert_eq!(rig.fetch(1, Position { index: 5, term: 2 }), Err(Missing::Unavailable));
}

#[test]
fn a_journal_over_its_budget_refuses_appends_until_it_may_drop_its_laggards() {
    let mut rig = Rig::new(Config { disk_budget_bytes: 200, ..Config::default() });
    rig.append(0, 1, "abcdefghijklmnop");
    rig.heard();
    rig.append(0, 2, "a");
    assert_eq!(rig.heard(), ["refused 2"]);

    rig.notice(0, Trim { unwanted: 0, unneeded: 4 });
    rig.append(0, 3, "a");
    rig.tail(0, KeyRange::all(), 0, 10_000);
    assert_eq!(rig.heard(), ["trimmed", "durable 3"]);
}

fn in_pieces() -> Config {
    Config { piece_bytes: 20, batch_bytes: 50, ..Config::default() }
}

#[test]
fn a_large_entry_travels_in_pieces_once_all_are_durable() {
    let mut rig = Rig::new(in_pieces());
    rig.tail(0, KeyRange::all(), 0, 10_000);
    rig.append(0, 1, "abcdefg");
    assert_eq!(rig.heard(), ["durable 1", "ab+", "cd+", "ef+", "g"]);
}

#[test]
fn no_replica_reports_the_middle_of_a_large_entry() {
    let mut rig = Rig::new(in_pieces());
    (0..3).for_each(|replica| rig.send(replica, FromSequencer::Leader { leader: US, term: 1 }));
    rig.run(5);
    rig.append(0, 1, "abcdefghijklmnopqrstuvwxyz");
    rig.run(100);
    let reported = |message: &Message| match message {
        Message::ToSequencer(ToSequencer::Committed { position, .. }) => Some(*position),
        _ => None,
    };
    let positions: BTreeSet<Position> = rig.received.iter().filter_map(reported).collect();
    assert_eq!(positions.len(), 1, "only its end may be reported, not {positions:?}");
}

#[test]
fn a_large_entry_whose_leader_fell_is_skipped_whole() {
    let mut rig = Rig::new(in_pieces());
    rig.tail(0, KeyRange::all(), 0, 10_000);
    rig.append(0, 1, "abcdefghijklmnopqrstuvwxyz");
    rig.run(10);
    rig.replicas[0] = None;
    rig.run(1000);
    rig.term = 3;
    for replica in 1..3 {
        rig.tail(replica, KeyRange::all(), 0, 10_000);
        rig.append(replica, 2, "z");
    }
    assert_eq!(rig.heard(), ["refused 2", "durable 2", "z"]);
}

/// If it has forgotten commits, its log could otherwise grow to look like the one that was lost.
#[test]
fn a_new_leader_appends_nothing_until_a_tail_has_matched() {
    let mut rig = Rig::new(Config::default());
    rig.replicas[0] = None;
    rig.run(1000);
    rig.term = 3;
    let leader = (1..3).find(|it| rig.replicas[*it].as_ref().unwrap().0.report().leader).unwrap() as u64;
    rig.append(leader, 1, "a");
    assert_eq!(rig.heard(), [""; 0], "no router has tailed it");

    let (range, credit) = (KeyRange::all(), Credit { consumed_bytes: 0, window_bytes: 10_000 });
    let lost = Position { index: 9, term: 2 };
    let tail = Tail { session: 1, range, after: 9, passed: Epoch(0), covered: lost, settled: lost, credit };
    rig.send(leader, ToJournal::Tail(tail));
    assert_eq!(rig.heard(), [""; 0], "it lacks what a cut covers");

    rig.tail(leader, KeyRange::all(), 0, 10_000);
    assert_eq!(rig.heard(), ["a", "durable 1"]);
}

#[test]
fn a_router_that_holds_entries_which_the_log_lacks_is_sent_no_slice() {
    let mut rig = Rig::new(Config::default());
    rig.append(0, 1, "a");
    rig.heard();
    let (kept, lost) = (Position { index: 3, term: 2 }, Position { index: 4, term: 1 });
    for covered in [kept, lost] {
        let (range, credit) = (KeyRange::all(), Credit { consumed_bytes: 0, window_bytes: 10_000 });
        rig.send(
            0,
            ToJournal::Tail(Tail {
                session: 1,
                range,
                after: 4,
                passed: Epoch(0),
                covered,
                settled: lost,
                credit,
            }),
        );
        rig.run(2);
    }
    use {
        FromJournal::{Forgotten, Trimmed},
        Message::FromJournal as Answer,
    };
    assert!(
        matches!(rig.received[..], [Answer(Trimmed { .. }), Answer(Forgotten { index: 4, .. })]),
        "only an entry that a cut covers is a loss: {:?}",
        rig.received
    );
}

fn cut_of(epoch: u64) -> KeepCut {
    KeepCut(CutId { epoch: Epoch(epoch), ..CutId::default() })
}

#[test]
fn a_cut_counts_as_kept_only_once_a_quorum_has_it() {
    let mut rig = Rig::new(Config::default());
    rig.send(0, cut_of(5));
    assert_eq!(rig.heard(), ["kept 5"]);
    for (journal, _) in rig.replicas.iter().flatten() {
        assert!(journal.report().metrics.contains(&(protocol::Report::SEEN_EPOCH.into(), 5)));
    }
    (rig.replicas[1], rig.replicas[2]) = (None, None);
    rig.send(0, cut_of(4));
    rig.send(0, cut_of(6));
    assert_eq!(rig.heard(), ["kept 4"]);
}

#[test]
fn a_full_journal_still_keeps_cuts() {
    let mut rig = Rig::new(Config { disk_budget_bytes: 1, ..Config::default() });
    rig.append(0, 1, "a");
    rig.send(0, cut_of(5));
    assert_eq!(rig.heard(), ["refused 1", "kept 5"]);
}

#[test]
fn a_cut_that_ends_an_earlier_term_is_served_as_committed() {
    let mut rig = Rig::new(Config { batch_bytes: 1, ..Config::default() });
    rig.send(0, cut_of(5));
    assert_eq!(rig.heard(), ["kept 5"]);
    rig.replicas[0] = None;
    rig.run(1000);
    (1..3).for_each(|replica| rig.tail(replica, KeyRange::all(), 0, 10_000));
    rig.received.clear();
    rig.run(50);
    let slices = Vec::from_iter(rig.received.iter().filter_map(|message| match message {
        Message::FromJournal(
            FromJournal::SliceWithDigest { slice, .. } | FromJournal::Slice { slice, .. },
        ) => Some(slice),
        _ => None,
    }));
    assert!(slices.last().is_some_and(|it| it.through.term > rig.term), "{slices:?}");
    assert!(slices.iter().all(|it| it.committed == it.through), "{slices:?}");
}

fn basis(epoch: u64) -> Basis {
    Basis { epoch: Epoch(epoch), ..Basis::default() }
}

/// What the leader tells a sequencer whose last cut has this epoch and has `covered` so much.
fn uncovered(rig: &mut Rig, epoch: u64, covered: Position) -> Option<Uncovered> {
    let question = GetUncovered { timeline: Default::default(), last: basis(epoch), covered, digest: None };
    rig.send(0, FromSequencer::GetUncovered(Box::new(question)));
    rig.run(50);
    rig.received.drain(..).find_map(|message| match message {
        Message::ToSequencer(ToSequencer::Uncovered(answer)) => Some(*answer),
        _ => None,
    })
}

#[test]
fn an_uncovered_entry_shows_its_basis_whatever_its_size() {
    for piece_bytes in [1, 1_000] {
        let mut rig = Rig::new(Config { piece_bytes, ..Config::default() });
        let attempt = AttemptId { gateway: US, number: 1 };
        let changes = b"abc".chunks(1).map(|key| Change { key, attempt, operation: Operation::Delete });
        let entry = Entry { deadline: Epoch(100), generation: Generation(0), changes: changes.collect() };
        let append = Append { number: 1, term: rig.term, entry: Some(entry), ..Append::default() };
        rig.send(0, BasedAppend { append, basis: basis(7), cut: CutId::default() });
        assert_eq!(rig.heard(), ["durable 1"]);
        assert_eq!(uncovered(&mut rig, 6, Position::default()).unwrap().later, Some(basis(7)));
        let answer = uncovered(&mut rig, 7, Position::default()).unwrap();
        assert_eq!(
            (answer.later, rig.fetch(1, answer.through).unwrap().replace(' ', "")),
            (None, "abc".into())
        );
    }
}

#[test]
fn only_a_leader_with_a_quorum_and_the_covered_entries_says_what_is_uncovered() {
    let mut rig = Rig::new(Config::default());
    let beyond_the_log = Position { index: 99, term: rig.term };
    assert!(uncovered(&mut rig, 5, beyond_the_log).is_none());
    assert!(uncovered(&mut rig, 5, Position::default()).is_some());
    (rig.replicas[1], rig.replicas[2]) = (None, None);
    assert!(uncovered(&mut rig, 6, Position::default()).is_none());
}

#[test]
fn a_leader_answers_no_question_about_another_journals_entries() {
    let mut rig = Rig::new(Config::default());
    let own = uncovered(&mut rig, 5, Position::default()).unwrap().journal;
    let answered = [JournalId(own.0 + 1), own].map(|journal| {
        let question = GetUncovered {
            timeline: Default::default(),
            last: basis(6),
            covered: Position::default(),
            digest: None,
        };
        rig.send(0, FromSequencer::GetUncoveredOf(journal, Box::new(question)));
        rig.run(50);
        rig.received.drain(..).any(|it| matches!(it, Message::ToSequencer(ToSequencer::Uncovered(_))))
    });
    assert_eq!(answered, [false, true]);
}
