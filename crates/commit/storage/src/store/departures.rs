//! Tells from the change log which rows have been deleted or moved, or written at all.

use super::Store;
use crate::change_log::{self, Logged};
use crate::engine::{Engine, Result};
use protocol::message::probe::LogPosition;
use protocol::message::read::{Answer, Departure, DepartureQuery};
use std::ops::ControlFlow::{Break, Continue};

/// Passing over a key of the log costs about this many times less than sending it.
const PASSED_BYTES_PER_SENT: usize = 2;

impl<E: Engine> Store<E> {
    /// One page of the answer, which takes about as much work as `page_bytes` of rows.
    pub fn departures(
        &self,
        query: &DepartureQuery,
        tells_writes: bool,
        page_bytes: usize,
    ) -> Result<Answer> {
        let DepartureQuery { table, keys, from, through } = query;
        if *through > self.applied {
            return Ok(Answer::Elsewhere);
        }
        if !self.log.covered(from.epoch).covers(keys) {
            return Ok(Answer::TooOld);
        }
        let (mut rows, mut rest, mut work) = (Vec::new(), None, 0);
        let table = table.0.to_be_bytes();
        change_log::walk_in_detail(&self.index.newest(), from, *through, |epoch, key, logged| {
            if work >= PASSED_BYTES_PER_SENT * page_bytes {
                // The next page skips the parts of a large epoch that are about other keys.
                rest = Some(match keys.contains(key) {
                    true => LogPosition { epoch, key: key.into() },
                    false if key < &keys.start[..] => LogPosition { epoch, key: keys.start.clone() },
                    false => LogPosition { epoch: epoch.next(), key: keys.start.clone() },
                });
                return Break(());
            }
            work += key.len();
            let told = match logged {
                Logged::Departed(to) => Some(to),
                Logged::Written => tells_writes.then_some(None),
            };
            if let Some(to) = told
                && key[1..].starts_with(&table)
                && keys.contains(key)
            {
                work += key.len() + PASSED_BYTES_PER_SENT * to.map_or(0, <[u8]>::len);
                rows.push(Departure { epoch, from: key.into(), to: to.map(Into::into) });
            }
            Continue(())
        })?;
        Ok(Answer::Departures { rows, rest })
    }
}
