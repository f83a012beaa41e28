//! What a replica does once it is proved that the sequencer or a journal has forgotten commits.
//!
//! The replicas repeat the losses to each other, so that neither an election nor the restart of one ends the alarm.
//! It is on no disk. An operator ends it by stopping them all at once, and it returns if any node still has the proof.

use protocol::message::cut::{Losses, ToSequencer};
use protocol::{Context, NodeId, Time, timing};

#[derive(Default)]
pub struct Alarm {
    pub losses: Losses,
    /// As they were when they were last logged.
    logged: Losses,
    repeat_at: Time,
}

impl Alarm {
    pub fn tick(&mut self, replicas: &[NodeId], context: &mut Context) {
        if self.losses != self.logged {
            tracing::error!(losses = ?self.losses, "commits have been forgotten, so no more are taken: see `ledgerline status`");
            (self.logged, self.repeat_at) = (self.losses.clone(), Time::ZERO);
        }
        if !self.losses.is_empty() && context.now >= self.repeat_at {
            self.repeat_at = context.now + timing::HEARTBEAT;
            let me = context.me;
            for peer in replicas.iter().filter(|replica| **replica != me) {
                context.send(*peer, ToSequencer::Alarm(self.losses.clone()));
            }
        }
    }
}
