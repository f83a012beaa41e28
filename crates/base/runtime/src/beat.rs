//! When a line of a switch sends its next packet. A packet takes along whatever is queued.
//!
//! The line's *beat* comes from the [budgets](crate::pace) of its two machines, and is zero under light load. Each kind of
//! traffic waits once in a round trip at most, and a busy line still carries only a few packets in a beat:
//!
//! | traffic | it leaves |
//! |---|---|
//! | requests | one beat after the line's last packet |
//! | answers | as soon as every node that a packet of requests went to has replied. Later ones leave as requests do |
//! | what nodes pace by themselves | at once, unless there are more than two such packets in a beat |

use protocol::Time;
use std::time::Duration;

/// A slow or frozen node holds up its neighbours' answers for this part of a beat.
const GATHERINGS_PER_BEAT: u32 = 3;
const PACED_PACKETS_PER_BEAT: u32 = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Traffic {
    /// From a visitor, such as a gateway's worker. They come at random, whenever clients do.
    Requests,
    /// To a visitor.
    Answers,
    /// Between members of the topology: slices, reports and streams, which come once for each cut.
    Paced,
}

impl Traffic {
    pub const ALL: [(Traffic, &str); 3] =
        [(Traffic::Requests, "requests"), (Traffic::Answers, "answers"), (Traffic::Paced, "paced")];

    /// What flows the other way on the same circuit.
    pub fn opposite(self) -> Traffic {
        match self {
            Traffic::Requests => Traffic::Answers,
            Traffic::Answers => Traffic::Requests,
            Traffic::Paced => Traffic::Paced,
        }
    }
}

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
    queued: [Waits; 3],
    written: Time,
    next_paced: Time,
    /// The circuits that have brought requests and have yet to reply.
    awaited: Vec<u64>,
    /// Present from a packet of requests until the packet that answers it.
    answer_by: Option<Time>,
}

impl Schedule {
    /// Returns whether the next packet may now be due sooner than before.
    pub fn queue(&mut self, traffic: Traffic, circuit: u64, now: Time) -> bool {
        let queued = &mut self.queued[traffic as usize];
        queued.add(1, now.micros);
        let position = self.awaited.iter().position(|awaited| *awaited == circuit);
        let replied = position.map(|position| self.awaited.swap_remove(position));
        queued.count == 1 || (replied.is_some() && self.awaited.is_empty())
    }

    pub fn hear_request(&mut self, circuit: u64, beat: Duration, now: Time) {
        if self.answer_by.is_none_or(|time| time <= now) {
            self.awaited.clear();
            self.answer_by = Some(now + beat / GATHERINGS_PER_BEAT);
        }
        if !self.awaited.contains(&circuit) {
            self.awaited.push(circuit);
        }
    }

    /// When the queue, which is not empty, is to be written.
    pub fn due(&self, beat: Duration) -> Time {
        let due = match self.answer_by.filter(|_| self.has(Traffic::Answers)) {
            // Between machines that ask each other, every answer brings new requests, and they would never rest.
            Some(time) if self.has(Traffic::Requests) => {
                time.clamp(self.written + beat / 2, self.written + beat)
            }
            Some(_) if self.awaited.is_empty() => Time::ZERO,
            Some(time) => time,
            None => self.written + beat,
        };
        if self.has(Traffic::Paced) { due.min(self.next_paced) } else { due }
    }

    /// The queue has been written. Adds how long its cells were held to `held`.
    pub fn write(&mut self, beat: Duration, now: Time, held: &mut [Waits; 3]) {
        let is_gathering = !self.awaited.is_empty() && self.answer_by > Some(now);
        if self.has(Traffic::Answers) && !(self.has(Traffic::Paced) && is_gathering) {
            self.answer_by = None;
        }
        if self.has(Traffic::Paced) && self.next_paced <= now + crate::pace::LEAST_GAP {
            // One packet may come early, since two nodes of a machine often send for the same cut.
            self.next_paced = (self.next_paced + beat / PACED_PACKETS_PER_BEAT).max(now);
        }
        self.written = now;
        for (held, queued) in held.iter_mut().zip(std::mem::take(&mut self.queued)) {
            held.add(queued.count, queued.count.wrapping_mul(now.micros).wrapping_sub(queued.micros));
        }
    }

    fn has(&self, traffic: Traffic) -> bool {
        self.queued[traffic as usize].count > 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When packets leave with a beat of 3,000 µs. Each event is `MICROS:WHAT`, where a request is heard (`h`) or
    /// queued (`r`), or an answer (`a`) or paced traffic (`p`) is queued, on the circuit with the digit that follows.
    fn packets(events: &str) -> Vec<u64> {
        let (beat, start) = (Duration::from_millis(3), Time::ZERO + Duration::from_secs(1));
        let (mut schedule, mut held, mut packets) = (Schedule::default(), Default::default(), Vec::new());
        for micros in (0..20_000).step_by(50) {
            let (now, prefix) = (start + Duration::from_micros(micros), format!("{micros}:"));
            for event in events.split(' ').filter_map(|event| event.strip_prefix(&prefix)) {
                let circuit = event[1..].parse().unwrap();
                match &event[..1] {
                    "h" => schedule.hear_request(circuit, beat, now),
                    "r" => _ = schedule.queue(Traffic::Requests, circuit, now),
                    "a" => _ = schedule.queue(Traffic::Answers, circuit, now),
                    _ => _ = schedule.queue(Traffic::Paced, circuit, now),
                }
            }
            if schedule.queued.iter().any(|queued| queued.count > 0) && schedule.due(beat) <= now {
                schedule.write(beat, now, &mut held);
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
