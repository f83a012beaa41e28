//! Asks storage's change logs which rows were written between two epochs.
//!
//! Invariant: each key that was written has been given, or is among the `unread` at or before that write.

use crate::{Database, Error, Result};
use protocol::message::probe::{Finding, LogPosition, Question};
use protocol::{Epoch, Key, KeyRange, KeySet, Node, timing};

/// So many questions in a row may go unanswered.
const MOST_FAILURES: usize = 12;

pub struct ChangedKeys<'a> {
    database: &'a Database,
    through: Epoch,
    unread: Vec<(KeySet, LogPosition)>,
    /// Decides which replica is asked. It moves on when one cannot answer.
    turn: usize,
}

impl<'a> ChangedKeys<'a> {
    /// For the epochs from just `after` one, `through` another that is committed.
    pub fn new(database: &'a Database, keys: KeySet, after: Epoch, through: Epoch) -> ChangedKeys<'a> {
        ChangedKeys { database, through, unread: vec![(keys, LogPosition::start_of(after.next()))], turn: 0 }
    }

    /// Some more keys, or `None` at the end. A key may come again. Fails with [`Error::HistoryLost`] if no replica can tell.
    pub async fn next(&mut self) -> Result<Option<Vec<Key>>> {
        let Some((keys, from)) = self.unread.last().cloned() else { return Ok(None) };
        for _ in 0..MOST_FAILURES {
            let (topology, snapshot) =
                (self.database.topology(), self.database.begin_internal().snapshot().await?);
            let replicas = &topology.ranges.get(&keys.ranges()[0].start).1.replicas;
            let node = replicas[self.turn % replicas.len()];
            // A node goes through all of its log for each question, so it is asked about all its keys at once.
            let own = topology.ranges.pieces().iter().filter(|(_, spec)| spec.replicas.contains(&node));
            let asked: Vec<KeyRange> =
                keys.intersection(&own.map(|(keys, _)| keys.clone()).collect()).ranges().to_vec();
            let question = Question::Changes { keys: asked, from: from.clone(), through: self.through };
            match self.database.probe(node, snapshot, question, timing::STEP_TIMEOUT).await {
                Some(Finding::Changed(changed)) if changed.emptied.is_empty() => {
                    let answered = KeySet::from_iter(changed.keys);
                    self.unread.pop();
                    self.unread.extend(Some((keys.without(&answered), from)).filter(|it| !it.0.is_empty()));
                    self.unread.extend(changed.rest.map(|rest| (answered, rest)));
                    return Ok(Some(changed.rows.into_iter().map(|(key, _)| key).collect()));
                }
                _ => self.turn += 1,
            }
            self.database.sleep(timing::STALL).await;
        }
        Err(Error::HistoryLost)
    }
}
