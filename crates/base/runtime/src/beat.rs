//! When a line of a switch sends its next packet, or wakes its node. A packet takes along whatever is queued.
//!
//! The line's *beats* come from the [budgets](crate::pace) of its two machines, and are zero under light load. Each kind of
//! traffic waits once in a round trip at most, and a busy line still carries only a few packets in a beat:
//!
//! | traffic | it leaves |
//! |---|---|
//! | requests | one beat after the line's last packet |
//! | the reads of a machine where nobody writes | likewise, but their beat is three times as long |
//! | answers | as soon as every node that a packet of requests went to has had its turn. Later ones leave as requests do |
//! | what nodes pace by themselves | at once, unless two such packets have just left |

use crate::pace::Gaps;
use protocol::{Role, Time};
use std::time::Duration;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Traffic {
    /// From a visitor, such as a gateway's worker, that may be holding a lock. They come at random, whenever clients do.
    Requests,
    /// From a visitor to storage or a router. They count as requests unless hardly anybody on its machine writes.
    Reads,
    /// To a visitor.
    Answers,
    /// Between members of the topology: slices and reports, which every commit waits for.
    Paced,
    /// Between a router and storage, once for each cut.
    Stream,
}

impl Traffic {
    pub const ALL: [(Traffic, &str); 5] = [
        (Traffic::Requests, "requests"),
        (Traffic::Reads, "reads"),
        (Traffic::Answers, "answers"),
        (Traffic::Paced, "paced"),
        (Traffic::Stream, "stream"),
    ];

    /// What a node in the role of `caller`, or else a visitor, sends to a `callee`.
    pub fn between(caller: Option<Role>, callee: Role) -> Traffic {
        match (caller, callee) {
            (None, Role::Storage | Role::Router) => Traffic::Reads,
            (None, _) => Traffic::Requests,
            (Some(Role::Storage), Role::Router) | (Some(Role::Router), Role::Storage) => Traffic::Stream,
            (Some(_), _) => Traffic::Paced,
        }
    }

    /// What comes back on a circuit that was opened for this.
    pub fn opposite(self) -> Traffic {
        if self.is_request() { Traffic::Answers } else { self }
    }

    pub fn is_request(self) -> bool {
        matches!(self, Traffic::Requests | Traffic::Reads)
    }
}

/// The least time between a line's packets, by what they are sent for. See journal/the-cost-of-width.md.
#[derive(Clone, Copy)]
pub struct Beats {
    pub requests: Duration,
    pub reads: Duration,
    pub paced: Duration,
    pub stream: Duration,
    /// If the machine's requests leave in rounds, the next of those.
    pub round: Option<Round>,
}

#[derive(Clone, Copy)]
pub struct Round {
    pub at: Time,
    pub period: Duration,
}

impl Beats {
    /// A buyer makes several round trips while others queue for its locks, so its time counts for more than a reader's.
    pub fn of_trunk(Gaps { needed, free }: Gaps) -> Beats {
        Beats {
            requests: needed.max(free / 2),
            reads: needed.max(free) * 3 / 2,
            paced: needed.max(free / 4) / 2,
            stream: needed.max(free) / 2,
            round: None,
        }
    }

    /// Between the wake-ups of a node, whose machine has this `gap` for those, and these for its packets.
    pub fn of_node(gap: Duration, Gaps { free, .. }: Gaps) -> Beats {
        Beats {
            requests: gap.max(free / 8),
            reads: gap.max(free),
            paced: gap / 2,
            stream: gap / 2,
            round: None,
        }
    }

    /// When requests with this `beat` follow a packet that was `written`.
    fn after(&self, written: Time, beat: Duration) -> Time {
        match self.round {
            Some(Round { at, period }) if 2 * beat > period && written + beat <= at + period / 2 => at,
            _ => written + beat,
        }
    }
}

pub type WaitsByTraffic = [Waits; Traffic::ALL.len()];

/// A number of waits, and their sum.
#[derive(Clone, Copy, Default)]
pub struct Waits {
    pub count: u64,
    pub micros: u64,
}

impl Waits {
    pub fn add(&mut self, count: u64, micros: u64) {
        self.count += count;
        self.micros = self.micros.wrapping_add(micros);
    }
}

/// What one line has queued, and what it has lately sent and heard.
#[derive(Default)]
pub struct Schedule {
    /// For each kind of traffic, the cells in the queue and the sum of the times at which they came.
    queued: WaitsByTraffic,
    written: Time,
    next_paced: Time,
    /// The nodes that the line has brought requests for, each with how many it will have dealt with once it is through.
    awaited: Vec<(u64, u64)>,
    /// Present from a packet of requests until the packet that answers it.
    answer_by: Option<Time>,
}

impl Schedule {
    pub fn queue(&mut self, traffic: Traffic, now: Time) {
        self.queued[traffic as usize].add(1, now.micros);
    }

    /// The line has brought a `node` its request with this `number`. If that is slow or frozen, it holds up its
    /// neighbours' answers for no longer than the `gathering`.
    pub fn hear_request(&mut self, node: u64, number: u64, gathering: Duration, now: Time) {
        if self.answer_by.is_none_or(|time| time <= now) {
            self.awaited.clear();
            self.answer_by = Some(now + gathering);
        }
        match self.awaited.iter_mut().find(|(awaited, _)| *awaited == node) {
            Some((_, last)) => *last = number,
            None => self.awaited.push((node, number)),
        }
    }

    /// A `node` has dealt with its requests up to this `number`.
    pub fn note_done(&mut self, node: u64, number: u64) {
        self.awaited.retain(|&(awaited, last)| awaited != node || last > number);
    }

    /// The nodes that the next answers are being held for.
    pub fn awaited(&self, now: Time) -> impl DoubleEndedIterator<Item = u64> {
        let awaited = if self.answer_by > Some(now) { &self.awaited[..] } else { &[] };
        awaited.iter().map(|(node, _)| *node)
    }

    pub fn gathers_until(&self, now: Time) -> Time {
        self.awaited(now).next().and(self.answer_by).unwrap_or(Time::NEVER)
    }

    /// When the queue, which is not empty, is to be written.
    pub fn due(&self, beats: Beats) -> Time {
        let beat = if self.has(Traffic::Requests) { beats.requests } else { beats.reads };
        let has_requests = self.has(Traffic::Requests) || self.has(Traffic::Reads);
        let for_requests = if has_requests { beats.after(self.written, beat) } else { Time::NEVER };
        let for_others = match self.answer_by.filter(|_| self.has(Traffic::Answers)) {
            // Between machines that ask each other, every answer brings new requests, and they would never rest.
            Some(time) if has_requests => time.max(self.written + beats.requests / 2),
            Some(_) if self.awaited.is_empty() => Time::ZERO,
            Some(time) => time,
            None if has_requests && !self.has(Traffic::Answers) => Time::NEVER,
            None => self.written + beats.requests,
        };
        for_requests.min(for_others).min(if self.has_paced() { self.next_paced } else { Time::NEVER })
    }

    /// The queue has been written. Adds how long its cells were held to `held`.
    pub fn write(&mut self, beats: Beats, now: Time, held: &mut WaitsByTraffic) {
        let is_gathering = self.awaited(now).next().is_some();
        if self.has(Traffic::Answers) && !(self.has_paced() && is_gathering) {
            self.answer_by = None;
        }
        if self.has_paced() && self.next_paced <= now + crate::pace::LEAST_GAP {
            // One packet may come early, since two nodes of a machine often send for the same cut.
            let beat = if self.has(Traffic::Paced) { beats.paced } else { beats.stream };
            self.next_paced = (self.next_paced + beat).max(now);
        }
        self.written = now;
        for (held, queued) in held.iter_mut().zip(std::mem::take(&mut self.queued)) {
            held.add(queued.count, queued.count.wrapping_mul(now.micros).wrapping_sub(queued.micros));
        }
    }

    pub fn has(&self, traffic: Traffic) -> bool {
        self.queued[traffic as usize].count > 0
    }

    fn has_paced(&self) -> bool {
        self.has(Traffic::Paced) || self.has(Traffic::Stream)
    }

    pub fn is_empty(&self) -> bool {
        self.queued.iter().all(|queued| queued.count == 0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When packets leave with a beat of 3,000 µs. Each event is `MICROS:WHAT`, where a request is heard (`h`) or
    /// queued (`r`), or an answer (`a`) or paced traffic (`p`) is queued, for or from the node with the digit that follows.
    /// A patient read (`l`) may be queued too, and a node may be done without an answer (`d`).
    fn packets(events: &str) -> Vec<u64> {
        let (beat, start) = (Duration::from_millis(3), Time::ZERO + Duration::from_secs(1));
        let beats = Beats::of_trunk(Gaps { needed: beat, free: 2 * beat });
        let (mut schedule, mut held, mut packets) = (Schedule::default(), Default::default(), Vec::new());
        for micros in (0..20_000).step_by(50) {
            let (now, prefix) = (start + Duration::from_micros(micros), format!("{micros}:"));
            for event in events.split(' ').filter_map(|event| event.strip_prefix(&prefix)) {
                let node = event[1..].parse().unwrap();
                match &event[..1] {
                    "h" => schedule.hear_request(node, 1, beat / 3, now),
                    "r" => schedule.queue(Traffic::Requests, now),
                    "l" => schedule.queue(Traffic::Reads, now),
                    "d" => schedule.note_done(node, 1),
                    "a" => {
                        schedule.queue(Traffic::Answers, now);
                        schedule.note_done(node, 1)
                    }
                    _ => schedule.queue(Traffic::Paced, now),
                }
            }
            if !schedule.is_empty() && schedule.due(beats) <= now {
                schedule.write(beats, now, &mut held);
                packets.push(micros);
            }
        }
        packets
    }

    #[test]
    fn requests_leave_a_beat_after_the_last_packet() {
        assert_eq!(packets("0:r1 500:r2 2000:r1 3500:r1 10000:r1"), [0, 3000, 6000, 10_000]);
    }

    #[test]
    fn one_packet_answers_one_however_recent_the_last() {
        assert_eq!(packets("0:h1 0:h2 200:a1 900:a2 3000:h1 3100:a1"), [900, 3100]);
    }

    #[test]
    fn a_node_that_has_nothing_to_say_yet_holds_up_nobody() {
        assert_eq!(packets("0:h1 0:h2 200:a1 300:d2"), [300]);
    }

    #[test]
    fn patient_reads_wait_longer_but_leave_with_a_request() {
        assert_eq!(packets("0:l1 500:l1 9500:l1 10000:r1"), [0, 9000, 12_000]);
    }

    #[test]
    fn a_slow_node_holds_up_the_others_briefly_and_its_answer_joins_the_next_packet() {
        assert_eq!(packets("0:h1 0:h2 200:a1 1500:a2 3000:h1 3200:a1"), [1000, 3200]);
        assert_eq!(packets("0:h1 0:h2 200:a1 1500:a2"), [1000, 4000]);
        assert_eq!(packets("0:h1 2500:a1"), [2500]);
    }

    #[test]
    fn paced_traffic_waits_only_when_there_is_much_of_it() {
        assert_eq!(packets("0:p1 100:p2 3000:p1 3100:p2"), [0, 100, 3000, 3100]);
        assert_eq!(packets("0:p1 100:p2 200:p3 300:p4 1600:p1"), [0, 100, 1500, 3000]);
    }

    #[test]
    fn machines_that_ask_each_other_still_rest() {
        assert_eq!(packets("0:r1 200:h2 250:r1 300:a2"), [0, 1500]);
    }
}
