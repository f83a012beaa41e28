//! Fuzzes the decoder and the nodes behind it: outside input never panics.
//!
//! It records the traffic of a stormy run, garbles it, and delivers whatever still decodes. A
//! question may come from anyone, and anything from a visitor. What members tell each other is
//! believed once it has passed its checksum: a lie there breaks an invariant, which should panic.

use crate::dice::Dice;
use crate::run::Run;
use protocol::message::{cut::ToSequencer, stream::ToRouter, tail::ToJournal};
use protocol::{Message, NodeId, codec};
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

const GARBLINGS: usize = 3_000;
/// Only the newest of each kind are kept, so that their epochs and sessions still mean something.
const SAMPLES_OF_A_KIND: usize = 16;

#[derive(Clone)]
struct Sample {
    from: NodeId,
    to: NodeId,
    bytes: Vec<u8>,
}

impl Run {
    pub fn talk_nonsense(&mut self) {
        let samples = self.record_a_storm();
        // Visitors are believed about their own writes, so from here on there is no truth to hold to.
        for id in std::mem::take(&mut self.gateways).into_keys() {
            self.cluster.crash(id, true);
        }
        self.cluster.world.wiretap = Box::new(|_, _, _| {});
        let members: Vec<NodeId> = self.cluster.topology().nodes.keys().copied().collect();
        let stranger = self.cluster.visitor_id();
        for _ in 0..GARBLINGS {
            let (Sample { from, to, mut bytes }, other) =
                (self.dice.pick(&samples), self.dice.pick(&samples));
            for _ in 0..self.dice.between(0..=3) {
                garble(&mut bytes, &other.bytes, &mut self.dice);
            }
            let Ok(message) = codec::decode::<Message>(&bytes) else { continue };
            let from = if from.is_visitor() || is_a_question(&message) { from } else { stranger };
            let to = if to.is_visitor() || self.dice.percent(10) { self.dice.pick(&members) } else { to };
            self.cluster.world.inject(from, to, &message);
            self.stage.count("nonsense_delivered_total");
            let until = self.now() + Duration::from_micros(200);
            while self.now() < until {
                self.cluster.world.step(until);
            }
        }
    }

    fn record_a_storm(&mut self) -> Vec<Sample> {
        let kinds = Rc::new(RefCell::new(BTreeMap::<_, Vec<Sample>>::new()));
        let (recorder, oracle) = (kinds.clone(), self.cluster.oracle.clone());
        self.cluster.world.wiretap = Box::new(move |from, to, message| {
            oracle.borrow_mut().hear(from, to, message);
            let bytes = codec::encode(message);
            // The first byte names the conversation, and the second mostly the message within it.
            let kind = (bytes[0], bytes.get(1).map(|variant| *variant.min(&8)));
            let mut kinds = recorder.borrow_mut();
            let samples = kinds.entry(kind).or_default();
            samples.insert(0, Sample { from, to, bytes });
            samples.truncate(SAMPLES_OF_A_KIND);
        });
        self.open();
        self.storm();
        self.mend_everything();
        self.pass(Duration::from_millis(300));
        kinds.take().into_values().flatten().collect()
    }
}

fn is_a_question(message: &Message) -> bool {
    matches!(
        message,
        Message::ToJournal(ToJournal::Tail(_) | ToJournal::TailWithDigest(..) | ToJournal::Fetch(_))
            | Message::ToSequencer(ToSequencer::GetCuts { .. })
            | Message::ToRouter(ToRouter::Subscribe(_))
            | Message::Read(_)
            | Message::TimedRead(_)
            | Message::Probe(_)
    )
}

fn garble(bytes: &mut Vec<u8>, other: &[u8], dice: &mut Dice) {
    let start = dice.between(0..=bytes.len());
    let number_end =
        bytes[start..].iter().position(|byte| *byte < 0x80).map_or(start, |last| start + last + 1);
    let mut replacement = Vec::new();
    let end = match dice.between(0..=5) {
        0..=2 => {
            let any = dice.number() >> dice.between(0..=63);
            let number = dice.pick(&[0, 0, 1, 2, any, any, u32::MAX.into(), 1 << 63, u64::MAX - 1, u64::MAX]);
            codec::put_varint(&mut replacement, number);
            number_end
        }
        3 => {
            replacement.push(dice.number() as u8);
            bytes.len().min(start + 1)
        }
        4 => dice.between(start..=bytes.len()),
        _ => {
            replacement.extend(&other[dice.between(0..=other.len())..]);
            bytes.len()
        }
    };
    bytes.splice(start..end, replacement);
}
