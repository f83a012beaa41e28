//! Rebuilds the order of commits from what Raft replicas say to one another, and from the cuts.
//! It shares no code with the routers.

use crate::trace::Trace;
use bytes::Bytes;
use protocol::message::append::Entry;
use protocol::message::cut::{Cut, DigestedCut, FromSequencer, Snapshot};
use protocol::message::replication::{Body, Content, Raft, Replication, Transfer};
use protocol::{Changes, Epoch, HashMap, JournalId, NodeId, Position, Topology};
use sequencer::Stored;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// Every log is born with this many entries, which no replica needs to be sent.
const FOUNDING_ENTRIES: u64 = 2;

/// A committed entry.
pub struct Ordered {
    pub journal: JournalId,
    pub position: Position,
    pub changes: Changes,
}

pub struct Order {
    pub topology: Arc<Topology>,
    pub journal_of: HashMap<NodeId, JournalId>,
    pub sequencers: BTreeSet<NodeId>,
    /// Every entry that any replica has sent another, with the position before it. Those of
    /// deposed leaders branch off, so this is a tree, in which a cut picks a path.
    logs: HashMap<(Option<JournalId>, Position), (Position, Content)>,
    /// Every cut that the sequencer's replicas have sent one another, committed or not.
    proposed: HashMap<Epoch, Vec<(Position, Arc<Cut>)>>,
    /// Every cut that has been made public, and those before them, by the epoch before.
    cuts: BTreeMap<Epoch, Arc<Cut>>,
    /// Those that a replica has called committed in an answer about snapshots, before any had sent them to anybody.
    told: BTreeMap<Epoch, Snapshot>,
    newest: Epoch,
    covered: BTreeMap<JournalId, Position>,
    /// The last position in each journal that a cut covers and that holds a transaction.
    pub last_transactions: BTreeMap<JournalId, Position>,
}

impl Order {
    pub fn new(seed: Arc<Topology>) -> Order {
        let mut order = Order {
            topology: seed.clone(),
            journal_of: HashMap::default(),
            sequencers: BTreeSet::new(),
            logs: HashMap::default(),
            proposed: HashMap::default(),
            cuts: BTreeMap::new(),
            told: BTreeMap::new(),
            newest: Epoch(0),
            covered: BTreeMap::new(),
            last_transactions: BTreeMap::new(),
        };
        order.adopt(seed);
        order
    }

    pub fn newest_cut(&self) -> Option<&Arc<Cut>> {
        self.cuts.values().next_back()
    }

    pub fn newest_epoch(&self) -> Epoch {
        self.newest
    }

    fn adopt(&mut self, topology: Arc<Topology>) {
        for (journal, spec) in &topology.journals {
            self.journal_of.extend(spec.replicas.iter().map(|replica| (*replica, *journal)));
        }
        self.sequencers.extend(&topology.sequencer);
        self.topology = topology;
    }

    pub fn hear_replica(&mut self, from: NodeId, message: &Replication) {
        let (Body::Raft { message: Raft::Transfer(transfer), .. }
        | Body::Status { copy: Some(transfer), .. }) = &message.body
        else {
            return;
        };
        let Transfer::Entries { after, entries, .. } = transfer else { return };
        let (journal, mut previous) = (self.journal_of.get(&from).copied(), *after);
        for entry in entries {
            let position = Position { index: previous.index + 1, term: entry.term };
            let link = (previous, entry.content.clone());
            match self.logs.insert((journal, position), link.clone()) {
                Some(known) => {
                    assert!(known == link, "forked log: {from} has another entry at {position:?}")
                }
                None if journal.is_none() => {
                    if let Some(cut) = cut_in(&entry.content) {
                        self.proposed.entry(cut.epoch).or_default().push((position, cut));
                    }
                }
                None => {}
            }
            previous = position;
        }
    }

    /// Returns where the newest cut that this makes public is in the sequencer's log.
    pub fn hear_sequencer(&mut self, message: &FromSequencer) -> Option<Position> {
        match message {
            FromSequencer::Cut(cut)
            | FromSequencer::CutWithDigests(DigestedCut { cut, .. })
            | FromSequencer::Start { cut, .. }
            | FromSequencer::StartWithDigests { cut, .. } => self.publish(cut),
            FromSequencer::Cuts { cuts, .. } => cuts.iter().filter_map(|cut| self.publish(cut)).max(),
            FromSequencer::CutsWithDigests { cuts, .. } => {
                cuts.iter().filter_map(|it| self.publish(&it.cut)).max()
            }
            FromSequencer::ReadIndex { reply, .. } if reply.committed.epoch > self.newest => {
                self.told.retain(|epoch, _| *epoch > self.newest);
                self.told.insert(reply.committed.epoch, reply.committed);
                None
            }
            _ => None,
        }
    }

    /// A replica that has just restarted has nobody to push cuts to, and may yet be the first to know of one. If its answer
    /// has told of `epoch`, this makes that cut public, and returns where it is in the sequencer's log.
    pub fn publish_if_told(&mut self, epoch: Epoch) -> Option<Position> {
        let told = self.told.remove(&epoch).filter(|_| epoch > self.newest)?;
        let (_, cut) = self.proposed.get(&epoch)?.iter().rfind(|(_, cut)| cut.snapshot() == told)?;
        self.publish(&cut.clone())
    }

    /// A cut that is told to a router is committed, and so is all that leads up to it in the log.
    fn publish(&mut self, cut: &Arc<Cut>) -> Option<Position> {
        if cut.epoch == Epoch(0) || self.record(cut) {
            return None;
        }
        let mut candidates = self.proposed.get(&cut.epoch).into_iter().flatten();
        let found = candidates.rfind(|(_, candidate)| candidate == cut);
        let own = found.unwrap_or_else(|| panic!("unreplicated cut: {cut:?}")).0;
        let mut position = own;
        while let Some((previous, _)) = self.logs.get(&(None, position)) {
            position = *previous;
            let earlier = self.logs.get(&(None, position)).and_then(|(_, content)| cut_in(content));
            if earlier.is_some_and(|cut| cut.epoch == Epoch(0) || self.record(&cut)) {
                break;
            }
        }
        Some(own)
    }

    /// Says whether it was known already.
    fn record(&mut self, cut: &Arc<Cut>) -> bool {
        let known = self.cuts.insert(cut.previous, cut.clone());
        known
            .inspect(|known| assert!(known == cut, "forked order: two cuts follow {}", cut.previous))
            .is_some()
    }

    /// The entries that the next cut commits, in order.
    pub fn next_epoch(&mut self, trace: &Trace) -> Option<(Epoch, Vec<Ordered>)> {
        let cut = self.cuts.get(&self.newest)?.clone();
        assert!(cut.epoch > self.newest, "forked order: {cut:?} goes back");
        self.newest = cut.epoch;
        if let Some(difference) = &cut.topology {
            assert_eq!(
                difference.version(),
                (self.topology.version + 1).max(cut.era.first_number()),
                "forked order: {cut:?} skips a topology"
            );
            self.adopt(Arc::new(difference.apply(&self.topology).expect("forked order: ranges do not fit")));
            trace.note(format_args!("{} brings in {}", cut.epoch, describe(&self.topology)));
        }
        let mut committed = Vec::new();
        for &(journal, through) in &cut.positions {
            let entries =
                journal::unpack_all(self.newly_covered(journal, through)).expect("a journal holds entries");
            for (position, Entry { deadline, generation, changes }) in entries {
                self.last_transactions.insert(journal, position);
                if cut.epoch <= deadline && generation == cut.generation {
                    committed.push(Ordered { journal, position, changes });
                } else {
                    trace.note(format_args!("{} voids {journal} {position:?}", cut.epoch));
                }
            }
        }
        let alters_schema = committed.iter().any(|entry| entry.changes.iter().any(|it| it.alters_schema()));
        assert!(!alters_schema || cut.schema_changed == cut.epoch, "stale schema: {cut:?} hides a change");
        Some((cut.epoch, committed))
    }

    fn newly_covered(&mut self, journal: JournalId, through: Position) -> Vec<(Position, Bytes)> {
        let before = self.covered.insert(journal, through).unwrap_or_default();
        let (mut position, mut entries) = (through, Vec::new());
        while position.index > before.index.max(FOUNDING_ENTRIES) {
            let Some((previous, content)) = self.logs.get(&(Some(journal), position)) else {
                panic!("unreplicated entry: a cut covers {journal} {position:?}");
            };
            if let Content::Command(data) = content {
                entries.push((position, data.clone()));
            }
            position = *previous;
        }
        let continues = position == before || before.index < FOUNDING_ENTRIES;
        assert!(continues, "forked log: {journal} was cut at {before:?}, which {through:?} does not follow");
        entries.reverse();
        entries
    }
}

fn cut_in(content: &Content) -> Option<Arc<Cut>> {
    let Content::Command(data) = content else { return None };
    Cut::from_stored(data).ok().map(Arc::new)
}

fn describe(topology: &Topology) -> String {
    let Topology { version, generation, sequencer, .. } = topology;
    let journals: Vec<_> = topology.journals.iter().map(|(id, it)| (id, &it.replicas, it.open)).collect();
    let shards: Vec<_> = topology.shards.values().collect();
    let partitions: Vec<_> = topology.checkers.values().flatten().map(|owner| owner.node).collect();
    let ranges = topology.ranges.pieces().iter().map(|(keys, it)| (&keys.start, &it.replicas, &it.joining));
    format!(
        "topology {version}, {generation}: sequencer {sequencer:?}, journals {journals:?}, shards {shards:?}, \
         checkers {partitions:?}, ranges {:?}",
        ranges.collect::<Vec<_>>()
    )
}
