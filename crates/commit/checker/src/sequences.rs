//! Hands out the numbers of the sequences whose keys this checker has, in order and from memory.
//!
//! Invariant: a sequence's numbers leave in the order in which they were reserved, and all were reserved since this
//! checker last gained the key. So they follow every number of an earlier owner.
//!
//! When a sequence has run dry, one gateway is asked to reserve more, and the others' draws wait here for that supply.
//!
//! Nothing here is durable. To forget a sequence only leaves a gap, because its stored position is past all of it.

use crate::Checker;
use protocol::message::check::FromChecker;
use protocol::message::sequence::{Answer, FromOwner, Numbers, Progress, Request, Shortage, ToOwner};
use protocol::{Context, HashMap, Key, KeyRange, NodeId, Time, Topology, limits, timing};
use rand::Rng;
use std::collections::{BTreeSet, VecDeque};

/// As many as PostgreSQL logs ahead, and so skips after a crash.
const LEAST_RESERVED: u32 = 32;
const MOST_RESERVED: u32 = 1 << 20;
/// With this many sequences, the half that were drawn from longest ago are forgotten.
const MOST_SEQUENCES: usize = limits::LONG_QUEUE;
/// So many draws that come too soon for one supply are a crowd's. A lone client makes two at most.
const CROWD: u32 = 3;
/// What a crowd has lacked is taken for this small a part of a second's demand.
const GROWTH: u32 = 16;
/// A draw that finds so many waiting is told of the shortage, and its gateway reserves too.
const MOST_HELD: usize = limits::BACKLOG;

#[derive(Default)]
pub struct Sequences {
    owned: HashMap<Key, Sequence>,
    /// The sequences that may have draws waiting.
    dry: BTreeSet<Key>,
    pub draws: u64,
}

#[derive(Default)]
struct Sequence {
    /// Drawn at random when this entry was made. A supply must show it.
    ticket: u64,
    /// Supplies up to this turn have been received, overtaken or recalled.
    turn: u64,
    /// None is empty. A supply that finds [`limits::SHORT_LIST`] here is dropped.
    stock: VecDeque<Numbers>,
    progress: Option<Progress>,
    /// The position may have been set since the last supply, so `progress` is true only of `turn`.
    is_recalled: bool,
    /// The stored position of this turn may have been shown as `last_value`, so no number up to it is handed out.
    shown_turn: u64,
    /// Its asker, its id and what it got.
    latest_draw: Option<(NodeId, u64, Numbers)>,
    before_latest_draw: Option<Progress>,
    demand: Demand,
    /// While some numbers are left, nobody else is asked for more before this time.
    next_reminder: Time,
    drought: Drought,
}

/// What draws have lacked since the last supply.
#[derive(Default)]
struct Drought {
    draws: u32,
    numbers: u32,
    /// Who was last sent away empty-handed to reserve, and until when others wait for that.
    reserver: Option<(NodeId, Time)>,
    /// Each with its asker, its id and its count.
    held: Vec<(NodeId, u64, u32)>,
}

/// How many numbers have been drawn in this second and in the one before.
#[derive(Default)]
struct Demand {
    since: Time,
    current: u32,
    previous: u32,
}

impl Checker {
    pub(crate) fn answer_as_owner(&mut self, from: NodeId, message: ToOwner, context: &mut Context) {
        let id = message.id;
        let answer = match self.ranges.iter().any(|range| range.contains(&message.key)) {
            true => self.sequences.answer(from, message, context),
            false => Some(Answer::NotOwner),
        };
        let Some(answer) = answer else { return };
        let reply = FromOwner { id, generation: self.generation, answer };
        let based = self.basis().map(|basis| FromChecker::BasedSequence(reply, basis));
        context.send(from, based.unwrap_or(FromChecker::Sequence(reply)));
    }

    /// Answers the draws whose wait is over, and returns when to look again.
    pub(crate) fn resume_draws(&mut self, context: &mut Context) -> Time {
        let mut next = Time::NEVER;
        for key in std::mem::take(&mut self.sequences.dry) {
            // The gateways of a forgotten sequence's draws will ask again.
            let Some(Sequence { drought, .. }) = self.sequences.owned.get_mut(&key) else { continue };
            if let Some((_, until)) = drought.reserver.filter(|(_, until)| context.now < *until) {
                next = next.min(until);
                self.sequences.dry.insert(key);
                continue;
            }
            for (from, id, count) in std::mem::take(&mut drought.held) {
                self.answer_as_owner(
                    from,
                    ToOwner { id, key: key.clone(), request: Request::Draw(count) },
                    context,
                );
            }
            next = next.min(context.now + timing::STALL);
        }
        next
    }
}

impl Sequences {
    /// Forgets each sequence that may have another owner in `new`, or may have had one since `old`.
    pub fn follow_topology(&mut self, old: &Topology, new: &Topology, ranges: &[KeyRange]) {
        let is_next = new.generation == old.generation || new.succession.from == old.generation;
        let is_unbroken = is_next && new.era() == old.era();
        self.owned.retain(|key, _| is_unbroken && ranges.iter().any(|range| range.contains(key)));
    }

    /// `None` for a draw that has to wait.
    fn answer(&mut self, from: NodeId, message: ToOwner, context: &mut Context) -> Option<Answer> {
        let ToOwner { id, key, request } = message;
        if self.owned.len() >= MOST_SEQUENCES {
            self.forget_idle_half();
        }
        let new = || Sequence { ticket: context.random.random(), ..Sequence::default() };
        let sequence = self.owned.entry(key.clone()).or_insert_with(new);
        Some(match request {
            Request::Draw(count) => {
                let numbers = sequence.draw(from, id, count, context.now);
                if sequence.drought.holds_back((from, id, count), numbers.count, context.now) {
                    self.dry.insert(key);
                    return None;
                }
                self.draws += 1;
                Answer::Drawn(numbers, sequence.shortage(count.saturating_sub(numbers.count), context.now))
            }
            Request::GiveBack { draw, unused } => {
                sequence.take_back(from, draw, unused);
                Answer::Done
            }
            Request::Supply { ticket, turn, before, numbers } => {
                sequence.add(ticket, turn, before, numbers);
                sequence.end_drought(context.now);
                Answer::Done
            }
            Request::Recall { turn } => Answer::Progress(sequence.recall(turn)),
            Request::Peek { turn } => Answer::Progress(sequence.peek(turn)),
        })
    }

    fn forget_idle_half(&mut self) {
        let mut times = Vec::from_iter(self.owned.values().map(|sequence| sequence.demand.since));
        let (_, &mut median, _) = times.select_nth_unstable(MOST_SEQUENCES / 2);
        self.owned.retain(|_, sequence| sequence.demand.since > median);
    }
}

impl Sequence {
    fn draw(&mut self, from: NodeId, id: u64, count: u32, now: Time) -> Numbers {
        // A request that is repeated because its answer was late would otherwise leave a gap.
        if let Some((.., numbers)) = self.latest_draw.filter(|draw| (draw.0, draw.1) == (from, id)) {
            return numbers;
        }
        let numbers = self.stock.front_mut().map_or(Numbers::default(), |first| first.take(count));
        self.stock.pop_front_if(|first| first.count == 0);
        self.demand.add(numbers.count, now);
        if numbers.count > 0 {
            self.before_latest_draw = self.progress.replace(Progress { last: numbers.last(), called: true });
            self.latest_draw = Some((from, id, numbers));
        }
        numbers
    }

    /// Asks for about a second's worth: from everybody who `lacks` some, and from one asker once half of that is left.
    fn shortage(&mut self, lacks: u32, now: Time) -> Option<Shortage> {
        let lacked = lacks.max(self.drought.demand());
        let wanted = self.demand.per_second().saturating_add(lacked).clamp(LEAST_RESERVED, MOST_RESERVED);
        let left: u64 = self.stock.iter().map(|numbers| u64::from(numbers.count)).sum();
        (lacks > 0 || left < u64::from(wanted / 2) && now >= self.next_reminder).then(|| {
            self.next_reminder = now + timing::STALL;
            Shortage { ticket: self.ticket, turn: self.turn, wanted }
        })
    }

    /// Follows any supply. If that was refused, its sender has done what it can, and another must be asked.
    fn end_drought(&mut self, now: Time) {
        self.demand.add(self.drought.demand(), now);
        self.drought = Drought { held: std::mem::take(&mut self.drought.held), ..Drought::default() };
    }

    fn take_back(&mut self, from: NodeId, draw: u64, unused: Numbers) {
        let Some((asker, id, drawn)) = &mut self.latest_draw else { return };
        let is_its_end = (1..=drawn.count).contains(&unused.count) && drawn.last() == unused.last();
        if (*asker, *id) != (from, draw) || !is_its_end {
            return;
        }
        drawn.count -= unused.count;
        self.demand.current = self.demand.current.saturating_sub(unused.count);
        self.progress = match drawn.count {
            0 => self.before_latest_draw,
            _ => Some(Progress { last: drawn.last(), called: true }),
        };
        let next = self.stock.pop_front_if(|next| unused.is_followed_by(*next));
        let count = unused.count.saturating_add(next.map_or(0, |next| next.count));
        self.stock.push_front(Numbers { count, ..unused });
    }

    fn add(&mut self, ticket: u64, turn: u64, before: Progress, numbers: Numbers) {
        if ticket != self.ticket || turn <= self.turn || turn < self.shown_turn {
            return;
        }
        if std::mem::take(&mut self.is_recalled) || self.progress.is_none() {
            self.progress = Some(before);
        }
        (self.turn, self.next_reminder) = (turn, Time::ZERO);
        if turn == self.shown_turn {
            // From here on peeks are answered from memory, so they cannot spoil the next supply too.
            self.progress = Some(Progress { last: numbers.last(), called: true });
        } else if let Some(last) = self.stock.back_mut().filter(|last| last.is_followed_by(numbers)) {
            last.count = last.count.saturating_add(numbers.count);
        } else if numbers.count > 0 && self.stock.len() < limits::SHORT_LIST {
            self.stock.push_back(numbers);
        }
    }

    fn recall(&mut self, turn: u64) -> Option<Progress> {
        // The asker has read a position that has since changed, so it cannot commit.
        if turn < self.turn {
            return None;
        }
        self.progress = self.progress_at(turn);
        (self.turn, self.is_recalled, self.latest_draw) = (turn, true, None);
        self.stock.clear();
        self.progress
    }

    /// What has been shown never goes back, so the latest draw can no longer be given back.
    fn peek(&mut self, turn: u64) -> Option<Progress> {
        self.latest_draw = None;
        let progress = self.progress_at(turn);
        if progress.is_none() {
            self.shown_turn = self.shown_turn.max(turn);
        }
        progress
    }

    fn progress_at(&self, turn: u64) -> Option<Progress> {
        self.progress.filter(|_| !self.is_recalled || turn == self.turn)
    }
}

impl Drought {
    /// Counts a `draw` that has got so many numbers. True if it is to wait for another gateway's supply.
    fn holds_back(&mut self, draw @ (from, _, count): (NodeId, u64, u32), got: u32, now: Time) -> bool {
        let is_held = self.held.contains(&draw);
        if got < count && !is_held {
            self.draws = self.draws.saturating_add(1);
            self.numbers = self.numbers.saturating_add(count - got);
        }
        let is_dry = got == 0 && count > 0;
        let reserver = self.reserver.filter(|(_, until)| now < *until).map(|(reserver, _)| reserver);
        if is_dry && reserver.is_none() {
            self.reserver = Some((from, now + timing::STALL));
        }
        let waits =
            is_dry && reserver.is_some_and(|it| it != from) && (is_held || self.held.len() < MOST_HELD);
        match (waits, is_held) {
            (true, false) => self.held.push(draw),
            (false, true) => self.held.retain(|other| *other != draw),
            _ => {}
        }
        waits
    }

    /// A guess at a second's demand. What was drawn tells nothing of it while there is nothing to draw.
    fn demand(&self) -> u32 {
        if self.draws < CROWD { 0 } else { self.numbers.saturating_mul(GROWTH).min(MOST_RESERVED) }
    }
}

impl Demand {
    fn add(&mut self, count: u32, now: Time) {
        match (now - self.since).as_secs() {
            0 => self.current = self.current.saturating_add(count),
            1 => *self = Demand { since: now, current: count, previous: self.current },
            _ => *self = Demand { since: now, current: count, previous: 0 },
        }
    }

    fn per_second(&self) -> u32 {
        self.current.max(self.previous)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GATEWAY: NodeId = NodeId(1);

    fn after(last: i64) -> Progress {
        Progress { last, called: true }
    }

    fn supplied() -> Sequence {
        let mut sequence = Sequence { ticket: 7, ..Sequence::default() };
        sequence.add(7, 1, after(0), Numbers { first: 1, step: 1, count: 10 });
        sequence
    }

    #[test]
    fn a_repeated_request_changes_nothing() {
        let mut sequence = supplied();
        let mut numbers = sequence.draw(GATEWAY, 1, 4, Time::ZERO);
        assert_eq!(sequence.draw(GATEWAY, 1, 4, Time::ZERO), numbers);
        numbers.take(2);
        sequence.take_back(GATEWAY, 1, numbers);
        assert_eq!(sequence.draw(GATEWAY, 2, 2, Time::ZERO), numbers);
        sequence.take_back(GATEWAY, 1, numbers);
        sequence.add(7, 1, after(0), Numbers { first: 1, step: 1, count: 10 });
        assert_eq!(sequence.draw(GATEWAY, 3, 99, Time::ZERO), Numbers { first: 5, step: 1, count: 6 });
        assert_eq!(sequence.draw(GATEWAY, 4, 1, Time::ZERO).count, 0);
    }

    #[test]
    fn no_number_is_handed_out_below_what_a_peek_has_shown() {
        let mut sequence = supplied();
        let numbers = sequence.draw(GATEWAY, 1, 4, Time::ZERO);
        assert_eq!(sequence.peek(1), Some(after(4)));
        sequence.take_back(GATEWAY, 1, numbers);
        assert_eq!(sequence.draw(GATEWAY, 2, 1, Time::ZERO).first, 5);

        sequence.recall(1);
        assert_eq!(sequence.peek(3), None, "the asker shows the stored position, which is 20");
        sequence.add(7, 3, after(10), Numbers { first: 11, step: 1, count: 10 });
        assert_eq!(sequence.peek(4), Some(after(20)));
        sequence.add(7, 4, after(20), Numbers { first: 21, step: 1, count: 10 });
        assert_eq!(sequence.draw(GATEWAY, 3, 1, Time::ZERO).first, 21);
    }

    #[test]
    fn a_supply_is_refused_if_it_was_recalled_or_meant_for_an_earlier_owner() {
        let mut sequence = supplied();
        assert_eq!(sequence.recall(2), Some(after(0)));
        sequence.add(7, 2, after(10), Numbers { first: 11, step: 1, count: 10 });
        sequence.add(6, 3, after(20), Numbers { first: 21, step: 1, count: 10 });
        assert_eq!(sequence.draw(GATEWAY, 1, 1, Time::ZERO).count, 0);
        assert_eq!([2, 3].map(|turn| sequence.progress_at(turn)), [Some(after(0)), None]);
    }
}
