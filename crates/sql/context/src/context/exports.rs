//! Exported snapshots.
//!
//! Invariant: a snapshot can be imported only by whoever has been told its name, and only while its exporter keeps it.
//! The past holds deleted rows and dropped routines, so the name says nothing of the epoch. It has the exporter's
//! process id and a secret, and the importer asks that session what they stand for.

use std::cell::RefCell;

use protocol::Epoch;
use types::{Error, Result, code};

use super::Context;
use crate::failure::Outcome;
use crate::survey::{Answer, Question};

/// The most snapshots that one transaction may export. One more is an error.
const MOST_EXPORTS: usize = 1024;

/// What keeps a snapshot.
#[derive(Clone, Copy, PartialEq)]
pub enum Exporter {
    /// Until it ends.
    Transaction,
    /// Until the next command of the connection that has created it.
    Slot,
}

struct Export {
    exporter: Exporter,
    secret: u128,
    snapshot: Epoch,
}

/// The snapshots of one session that others may import.
#[derive(Default)]
pub struct Exports(RefCell<Vec<Export>>);

impl Exports {
    #[inline]
    pub fn withdraw(&self, exporter: Exporter) {
        self.0.borrow_mut().retain(|export| export.exporter != exporter);
    }

    pub(crate) fn find(&self, secret: u128) -> Option<Epoch> {
        self.0.borrow().iter().find(|export| export.secret == secret).map(|export| export.snapshot)
    }
}

impl Context {
    /// Returns the name under which others can import `snapshot`.
    pub fn export(&self, snapshot: Epoch, exporter: Exporter) -> Result<String> {
        let mut exports = self.exports.0.borrow_mut();
        if exports.last().is_none_or(|last| (last.exporter, last.snapshot) != (exporter, snapshot)) {
            if exports.len() >= MOST_EXPORTS {
                return Err(Error::new(
                    code::PROGRAM_LIMIT_EXCEEDED,
                    "too many snapshots have been exported",
                ));
            }
            let [high, low] = [(); 2].map(|()| u128::from(self.services.host.random()));
            exports.push(Export { exporter, secret: high << 64 | low, snapshot });
        }
        Ok(format!("{:08X}-{:032X}", self.process_id, exports[exports.len() - 1].secret))
    }

    /// The snapshot that some session of this database has exported under `name`.
    pub async fn exported_snapshot(&self, name: &str) -> Outcome<Epoch> {
        let invalid =
            || Error::new(code::INVALID_PARAMETER_VALUE, format!("invalid snapshot identifier: \"{name}\""));
        let question = question_about(name).ok_or_else(invalid)?;
        // The exporter's gateway may be newer than the topology that this one has.
        let version = self.services.database.present_topology_version().await?;
        let survey = self.services.host.survey_as_of(&question, version).await;
        let found = survey.answers.iter().find_map(|answer| match answer {
            Answer::Snapshot(found) => *found,
            _ => None,
        });
        let snapshot = match found {
            Some((database, snapshot)) if database == self.database => Ok(snapshot),
            Some(_) => Err(Error::unsupported("importing a snapshot from a different database")),
            None if survey.silent.is_empty() => Err(invalid()),
            None => Err(Error::new(
                code::SERIALIZATION_FAILURE,
                "the gateway that exported the snapshot did not answer",
            )),
        };
        Ok(snapshot?)
    }
}

fn question_about(name: &str) -> Option<Question> {
    let (process_id, secret) = name.split_once('-')?;
    let process_id = u32::from_str_radix(process_id, 16).ok()? as i32;
    Some(Question::Snapshot { process_id, secret: u128::from_str_radix(secret, 16).ok()? })
}
