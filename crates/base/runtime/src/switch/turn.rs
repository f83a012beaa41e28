//! The end of a switch's turn: it writes what is due, wakes the nodes that should be, and says which may wake it.
//!
//! A node's cells go into its ring at once, and only the wake-up waits. In the other direction, the switch defers
//! a node's cells whenever it would only hold them: requests until the next round, and answers until the last of those that
//! a packet waits for.

use super::{ALARM_SLACK, Line, LineId, MAX_QUEUE_BYTES, State};
use crate::beat::{Beats, Traffic};
use crate::cell::Cell;
use crate::ring::Urgency;
use protocol::{Time, limits};
use std::io;
use std::task::{Context, Poll};

impl Line {
    /// Runs as part of the line's own task, which is woken if there is an error, or once there is room again.
    fn write(&mut self, takes_queue: bool) -> Poll<()> {
        let Some((connection, task)) = &self.connection else { return Poll::Pending };
        let queue = if takes_queue { &mut self.queue } else { &mut Vec::new() };
        let outcome = connection.borrow_mut().poll_send_as(None, &mut Context::from_waker(task), queue);
        outcome.map(|outcome| outcome.unwrap_or_else(|error| self.fail(error)))
    }

    fn fail(&mut self, error: io::Error) {
        self.failure = Some(error);
        self.connection.iter().for_each(|(_, task)| task.wake_by_ref());
    }
}

impl State {
    /// Wakes the tasks of the lines that have cells which did not wake the switch.
    pub(super) fn look_at_deferred(&self) {
        let bells = self.deferred.iter().filter_map(|id| self.lines.get(id)?.bell.as_ref());
        bells.for_each(|bell| bell.look());
    }

    /// Returns when the next turn is due.
    pub(super) fn end_turn(&mut self, clock: impl Fn() -> Time) -> Time {
        let (now, mut next) = (clock(), Time::NEVER);
        self.trunk_pace.review(now);
        self.local_pace.review(now);
        self.requests.review(now);
        let mut active = std::mem::take(&mut self.active);
        active.retain(|&id| {
            let Some(line) = self.lines.get(&id) else { return false };
            let due = if line.is_trunk() { self.serve_trunk(id, clock()) } else { self.serve_node(id, now) };
            let line = self.lines.get_mut(&id).expect("only its own task removes a line");
            if line.queue.len() > MAX_QUEUE_BYTES {
                line.fail(io::Error::other("the other end has stopped reading"));
            }
            (line.is_active, next) = (due < Time::NEVER, next.min(due));
            line.is_active
        });
        self.active = active;
        next = next.min(self.requests.end_turn(now + ALARM_SLACK));
        self.choose_deferred(now);
        next
    }

    pub(super) fn beats_of(&self, trunk: &Line) -> Beats {
        let gaps = self.trunk_pace.gaps().widest(trunk.their_gaps);
        Beats { round: self.requests.round, ..Beats::of_trunk(gaps) }
    }

    pub(super) fn local_beats(&self) -> Beats {
        Beats::of_node(self.local_pace.gap, self.trunk_pace.gaps())
    }

    /// Returns when to come back. A line that is blocked is served again when its task has been woken.
    fn serve_trunk(&mut self, id: LineId, now: Time) -> Time {
        let beats = self.beats_of(&self.lines[&id]);
        let line = self.lines.get_mut(&id).expect("it has just been seen");
        let gathers_until = line.schedule.gathers_until(now);
        // A line that is blocked writes nothing, and so must not use up the others' budget.
        if line.write(false).is_pending() || line.queue.is_empty() {
            return gathers_until;
        }
        let due = line.schedule.due(beats);
        if now + ALARM_SLACK < due && !line.is_urgent && line.queue.len() < limits::FULL_BUFFER_BYTES {
            return due.min(gathers_until);
        }
        Cell::Clock(now.micros).put(&mut line.queue);
        if let Some(offset) = line.clock_offset_micros.take() {
            Cell::Echo(now.micros.wrapping_add(offset)).put(&mut line.queue);
        }
        Cell::Pace(self.trunk_pace.gaps(), self.requests.are_patient).put(&mut line.queue);
        self.trunk_pace.sent += 1;
        if line.schedule.has(Traffic::Requests) || line.schedule.has(Traffic::Reads) {
            self.requests.note_packet(now - std::mem::replace(&mut line.requested_at, now), beats, now);
        }
        line.schedule.write(beats, now, &mut self.trunk_pace.held);
        line.is_urgent = false;
        _ = line.write(true);
        line.schedule.gathers_until(now)
    }

    fn serve_node(&mut self, id: LineId, now: Time) -> Time {
        let beats = self.local_beats();
        let line = self.lines.get_mut(&id).expect("it has just been seen");
        if line.write(true).is_pending() {
            return Time::NEVER;
        }
        let due = if line.schedule.is_empty() { Time::NEVER } else { line.schedule.due(beats) };
        let urgency = match (std::mem::take(&mut line.is_urgent), std::mem::take(&mut line.has_stream)) {
            (is_urgent, _) if is_urgent || due <= now + ALARM_SLACK => Urgency::High,
            (_, true) => Urgency::Low,
            (_, false) => return due,
        };
        let has_woken = line.bell.as_ref().is_none_or(|bell| bell.ring(urgency));
        self.local_pace.sent += u32::from(has_woken);
        if !has_woken && urgency == Urgency::Low {
            return due;
        }
        line.schedule.write(beats, now, &mut self.local_pace.held);
        Time::NEVER
    }

    fn choose_deferred(&mut self, now: Time) {
        let State { lines, active, deferred, askers, requests, .. } = self;
        let awaited = active.iter().map(|id| lines[id].schedule.awaited(now));
        let is_last = |id: &LineId| awaited.clone().any(|mut nodes| nodes.next_back() == Some(*id));
        let answerers = awaited.clone().flatten().filter(|id| !is_last(id));
        askers.retain(|id| requests.round.is_some() && lines.contains_key(id));
        let before = deferred.len();
        deferred.extend(answerers.chain(askers.iter().copied()));
        // A writer must not wait for the long rounds of a machine that mostly reads.
        let least = if requests.are_patient { Urgency::Medium } else { Urgency::High };
        for id in &*deferred {
            if let Some(bell) = lines.get(id).and_then(|line| line.bell.as_ref()) {
                bell.wake_only_for(if deferred[before..].contains(id) { least } else { Urgency::Low });
            }
        }
        deferred.drain(..before);
    }
}
