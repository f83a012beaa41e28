//! Replicas that have let a read down, and how they earn their way back.
//!
//! Invariant: no client waits to find out whether a suspect has recovered. It is tried only with
//! copies of reads that others answer, and is trusted again after several prompt answers in a row.
//! So a replica that stutters stays out, and one that hiccuped is back in a few tens of milliseconds.

use protocol::message::read::{Lookup, Read, Scan};
use protocol::{Context, Epoch, HashMap, NodeId, RangeId, Time};
use std::time::Duration;

const PROMPT_ANSWERS_NEEDED: u8 = 4;
/// The pause between trials doubles with each failure, up to this.
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
/// A suspect that has had no trial for this long no longer keeps a range that we read.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(60);

pub type Replica = (RangeId, NodeId);

#[derive(Default)]
struct Suspect {
    /// The id of the trial that it has yet to answer.
    trial: Option<u64>,
    tried_at: Time,
    /// When an answer to it stops being prompt.
    due: Time,
    failures: u32,
    prompt_answers: u8,
}

#[derive(Default)]
pub struct Suspects {
    suspects: HashMap<Replica, Suspect>,
    trials: HashMap<u64, Replica>,
}

impl Suspects {
    pub fn contains(&self, replica: Replica) -> bool {
        !self.suspects.is_empty() && self.suspects.contains_key(&replica)
    }

    pub fn accuse(&mut self, replica: Replica, now: Time) {
        if !self.contains(replica) {
            self.suspects.retain(|_, suspect| now - suspect.tried_at < FORGOTTEN_AFTER);
            self.trials.retain(|_, replica| self.suspects.contains_key(replica));
        }
        self.suspects
            .entry(replica)
            .or_insert(Suspect { tried_at: now, ..Suspect::default() })
            .prompt_answers = 0;
    }

    /// Sends `replica` a copy of a read, under the unused `id`, if it is a suspect and is due a trial.
    pub fn try_out(
        &mut self,
        replica: Replica,
        id: u64,
        (snapshot, lookup): (Epoch, &Lookup),
        patience: Duration,
        context: &mut Context,
    ) {
        let Some(suspect) = self.suspects.get_mut(&replica) else { return };
        if context.now - suspect.tried_at < (patience * (2 << suspect.failures.min(8))).min(LONGEST_PAUSE) {
            return;
        }
        if let Some(failed) = suspect.trial.replace(id) {
            self.trials.remove(&failed);
            (suspect.failures, suspect.prompt_answers) = (suspect.failures.saturating_add(1), 0);
        }
        (suspect.tried_at, suspect.due) = (context.now, context.now + patience);
        self.trials.insert(id, replica);
        let lookup = match lookup {
            Lookup::Scan(scan) => {
                Lookup::Scan(Scan { limit: 1, reverse: scan.reverse, ..Scan::whole(scan.range.clone()) })
            }
            key => key.clone(),
        };
        context.send(replica.1, Read { id, snapshot, lookup });
    }

    /// Read `id` has been answered with rows. It may have been a trial.
    pub fn answered(&mut self, id: u64, now: Time) {
        let Some(&replica) = self.trials.get(&id) else { return };
        let Some(suspect) = self.suspects.get_mut(&replica).filter(|suspect| now < suspect.due) else {
            return;
        };
        self.trials.remove(&id);
        (suspect.trial, suspect.failures) = (None, 0);
        suspect.prompt_answers += 1;
        if suspect.prompt_answers == PROMPT_ANSWERS_NEEDED {
            self.suspects.remove(&replica);
        }
    }
}
