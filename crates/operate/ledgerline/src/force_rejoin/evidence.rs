//! Whether an override would lose commits.
//!
//! Invariant: it is refused if any process that answers has a trace of more than the remaining logs hold, whichever
//! group is named. Where there could be no such trace, the operator has to vouch for the disks.

use anyhow::{Result, bail, ensure};
use console::{Condition, Process};
use protocol::message::cut::Cut;
use protocol::{Epoch, NodeId, Report, Role};
use std::collections::BTreeMap;
use std::sync::Arc;

const ADVICE: &str = "Bring the missing one back, or restore a backup. Nothing was changed";

#[derive(Clone, Copy, Default, clap::Args)]
pub struct Risks {
    /// Vouch that no disk has been put back to an image or a copy. If one has, acknowledged commits may be lost
    #[arg(long)]
    pub trust_disks: bool,
    /// Go on with a log that is damaged, or was torn by a loss of power. Commits beyond the damage may be lost
    #[arg(long)]
    accept_damage: bool,
}

pub struct Evidence<'a> {
    pub processes: &'a [Process],
    /// The last of each replica of the sequencer. Committed or not, a cut covers only entries that are.
    pub cuts: BTreeMap<NodeId, Arc<Cut>>,
    /// The epoch of the newest topology that anybody has.
    pub topology_since: Epoch,
}

/// The term and the index at which a replica's log ends. Release 0.4 reports no term.
fn end_of_log(replica: &Process) -> Option<(u64, u64)> {
    let metric = |name| replica.metrics.get(name).copied();
    metric("raft_last_term").or(metric("raft_term")).zip(metric("raft_last_index"))
}

impl Evidence<'_> {
    pub fn permits(&self, chosen: &[&Process], risks: Risks) -> Result<()> {
        if let Some(Process { node, machine, .. }) = chosen.iter().find(|process| process.has_forgotten()) {
            bail!(
                "{node} on {machine} has an empty or old disk, so commits that only its missing peer has would be lost. \
                 {ADVICE}"
            );
        }
        let waiting = Vec::from_iter(chosen.iter().filter(|process| process.state == Condition::Rejoining));
        if waiting.is_empty() {
            return Ok(());
        }
        let old_journal =
            waiting.iter().find(|it| self.lacks_covered_entries(it)).and_then(|it| it.group.as_deref());
        // A journal is judged by the sequencer's cuts, so those must be whole even if only a journal is named.
        if let Some(group) = old_journal.or(self.lacks_cuts().then_some("sequencer")) {
            bail!(
                "the replicas of {group} that answer lack commits that others have seen, so one of their disks is old. \
                 {ADVICE}"
            );
        }
        if let Some(Process { node, machine, .. }) = waiting.iter().find_map(|it| self.damaged_fellow(it)) {
            ensure!(
                risks.accept_damage,
                "the log of {node} on {machine} is damaged before its end, and no replica that answers has what follows. \
                 {ADVICE}. To give up whatever commits that part has, add --accept-damage"
            );
        }
        if let Some(Process { node, machine, .. }) = waiting.iter().find(|it| self.doubts_a_running_peer(it))
        {
            ensure!(
                risks.trust_disks,
                "{node} on {machine} has been out of touch, so it cannot tell whether its peer was put back to a snapshot \
                 meanwhile. Nothing was changed. Bring the missing machine back, or add --trust-disks if you know that no \
                 machine was put back"
            );
        }
        ensure!(
            risks.trust_disks || self.processes.iter().any(Process::remembers_cuts),
            "every process that could tell whether a disk is an old image has restarted, so the missing machine may have \
             the only copy of some commits. Nothing was changed. Bring that machine back, or add --trust-disks if you \
             know that no disk was put back"
        );
        Ok(())
    }

    /// Those of the same group whose logs will count, `replica` among them.
    fn fellows(&self, replica: &Process) -> impl Iterator<Item = &Process> {
        // A journal's replica that is being replaced is listed with no group.
        let is_fellow = move |it: &Process| match replica.role {
            Role::Sequencer => it.role == Role::Sequencer,
            _ => it.node == replica.node || it.group.is_some() && it.group == replica.group,
        };
        self.processes.iter().filter(move |it| is_fellow(it) && !it.has_forgotten())
    }

    /// A peer that has rebooted has kept no memory, and is judged like any disk that may be an image.
    fn doubts_a_running_peer(&self, replica: &Process) -> bool {
        let mut peers = self.fellows(replica).filter(|it| it.node != replica.node && it.group.is_some());
        replica.was_out_of_touch() && peers.any(|it| it.pid.is_some() && it.has_lasted())
    }

    /// The end of the log with which the group would go on.
    fn best_end(&self, replica: &Process) -> (u64, u64) {
        self.fellows(replica).filter_map(end_of_log).max().unwrap_or_default()
    }

    /// A deposed leader's cut may have the latest epoch, and yet not cover the most. So all of them count.
    fn lacks_covered_entries(&self, replica: &Process) -> bool {
        let (term, index) = self.best_end(replica);
        let positions = self.cuts.values().flat_map(|cut| &cut.positions);
        let mut covered = positions.filter(|(journal, _)| Some(journal.to_string()) == replica.group);
        covered.any(|(_, position)| position.index > index || position.term > term)
    }

    fn lacks_cuts(&self) -> bool {
        let sound = self.processes.iter().filter(|it| !it.has_forgotten());
        let kept = sound.filter_map(|it| Some(self.cuts.get(&it.node)?.id())).max().unwrap_or_default();
        let seen = |it: &Process| it.epoch.max(it.metrics.get(Report::SEEN_EPOCH).copied().map(Epoch));
        self.processes.iter().filter_map(seen).chain([self.topology_since]).any(|epoch| epoch > kept.epoch)
    }

    fn damaged_fellow(&self, replica: &Process) -> Option<&Process> {
        self.fellows(replica).find(|it| it.end_before_damage() > Some(self.best_end(replica)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use protocol::{JournalId, Link, Position, Timeline};

    const TRUSTING: Risks = Risks { trust_disks: true, accept_damage: false };

    fn cut(term: u64, epoch: u64, covered: Position) -> Arc<Cut> {
        Arc::new(Cut {
            previous: Epoch(0),
            epoch: Epoch(epoch),
            era: Default::default(),
            link: Link { timeline: Timeline { term, ..Timeline::default() }, ..Link::default() },
            generation: Default::default(),
            positions: vec![(JournalId(0), covered), (JournalId(1), Position { index: 99, term: 9 })],
            schema_changed: Epoch(0),
            topology: None,
            throttled: Default::default(),
            unwanted: Epoch(0),
        })
    }

    /// Its log ends at index 7 of term 2.
    fn replica(node: u64, role: Role, more: &[(&str, u64)]) -> Process {
        let metrics = [("raft_last_term", 2), ("raft_last_index", 7)].iter().chain(more);
        Process {
            node: NodeId(node),
            role,
            group: Some(if role == Role::Journal { "j0" } else { "sequencer" }.into()),
            leader: false,
            ready: false,
            state: Condition::Rejoining,
            draining: false,
            machine: "db".into(),
            address: String::new(),
            ranges: Vec::new(),
            epoch: None,
            lag_ms: None,
            pid: None,
            data_dir: None,
            url: None,
            metrics: metrics.map(|(name, value)| (name.to_string(), *value)).collect(),
        }
    }

    /// Forces one replica of a journal, whose peer also reports `more`. Gives the refusal, if any.
    fn verdict(more: &[(&str, u64)], other_cut: Option<Arc<Cut>>, risks: Risks) -> String {
        let [first, second] = [1, 2].map(|node| replica(node, Role::Sequencer, &[]));
        let processes = [first, second, replica(3, Role::Journal, &[]), replica(4, Role::Journal, more)];
        let cuts =
            (1..).map(NodeId).zip([cut(2, 500, Position { index: 7, term: 2 })].into_iter().chain(other_cut));
        let evidence = Evidence { processes: &processes, cuts: cuts.collect(), topology_since: Epoch(1) };
        evidence.permits(&[&processes[2]], risks).err().map(|it| it.to_string()).unwrap_or_default()
    }

    #[test]
    fn disks_that_nobody_can_judge_need_the_operators_word() {
        assert!(verdict(&[], None, Risks::default()).contains("--trust-disks"));
        assert_eq!(verdict(&[], None, TRUSTING), "");
    }

    #[test]
    fn a_cut_that_only_a_journal_has_seen_counts_whichever_group_is_named() {
        assert!(
            verdict(&[(Report::SEEN_EPOCH, 501)], None, TRUSTING).contains("of sequencer that answer lack")
        );
        assert_eq!(verdict(&[(Report::SEEN_EPOCH, 500)], None, TRUSTING), "");
    }

    #[test]
    fn a_deposed_leaders_later_cut_does_not_hide_what_its_successor_has_ordered() {
        for covered in [Position { index: 9, term: 2 }, Position { index: 6, term: 3 }] {
            assert!(verdict(&[], Some(cut(3, 120, covered)), TRUSTING).contains("of j0 that answer lack"));
        }
        let successor = Some(cut(3, 120, Position::default()));
        assert!(
            verdict(&[(Report::SEEN_EPOCH, 130)], successor, TRUSTING)
                .contains("of sequencer that answer lack")
        );
    }

    #[test]
    fn a_peers_damage_counts_unless_another_log_has_what_follows() {
        let damage =
            |index| [("raft_last_index", 3), ("raft_damaged_term", 2), ("raft_damaged_index", index)];
        assert!(verdict(&damage(8), None, TRUSTING).contains("n4 on db is damaged"));
        assert_eq!(verdict(&damage(7), None, TRUSTING), "");
        assert_eq!(verdict(&damage(8), None, Risks { accept_damage: true, ..TRUSTING }), "");
    }
}
