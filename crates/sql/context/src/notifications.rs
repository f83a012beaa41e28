//! LISTEN, UNLISTEN and NOTIFY, as far as a statement goes. They take effect when the session commits.

use std::rc::Rc;

use parser::Syntax;
use transaction::{Notification, Transaction};
use types::{Error, Result, code};

use crate::context::Context;
use crate::failure::Outcome;

/// PostgreSQL's limits.
const LONGEST_CHANNEL_BYTES: usize = 63;
const LONGEST_PAYLOAD_BYTES: usize = 7999;
/// Of one session.
const MOST_CHANNELS: usize = 4096;

/// The channels that a session listens on. `None` until it first does, which spares all others any work.
pub type Channels = Option<Rc<[String]>>;

impl Context {
    pub async fn notify(&self, transaction: &Transaction, channel: &str, payload: &str) -> Outcome<()> {
        let problem = match (channel.len(), payload.len()) {
            (0, _) => "channel name cannot be empty",
            (length, _) if length > LONGEST_CHANNEL_BYTES => "channel name too long",
            (_, length) if length > LONGEST_PAYLOAD_BYTES => "payload string too long",
            _ => {
                let notification = Notification {
                    channel: channel.into(),
                    payload: payload.into(),
                    sender: self.process_id,
                };
                return Ok(transaction.notify(self.database, &notification).await?);
            }
        };
        Err(Error::new(code::INVALID_PARAMETER_VALUE, problem).into())
    }

    /// Runs a LISTEN or an UNLISTEN, and returns its tag.
    pub fn change_channels(&self, statement: &Syntax) -> Result<&'static str> {
        let mut channels = self.state.borrow().channels.as_deref().unwrap_or_default().to_vec();
        let tag = match statement {
            Syntax::ListenStmt(listen) => {
                channels.extend(
                    (!channels.contains(&listen.conditionname)).then(|| listen.conditionname.clone()),
                );
                "LISTEN"
            }
            // `UNLISTEN *` has no name.
            Syntax::UnlistenStmt(unlisten) => {
                channels.retain(|channel| {
                    !unlisten.conditionname.is_empty() && *channel != unlisten.conditionname
                });
                "UNLISTEN"
            }
            _ => return Err(parser::malformed()),
        };
        if channels.len() > MOST_CHANNELS {
            let message = format!("a session can listen on at most {MOST_CHANNELS} channels");
            return Err(Error::new(code::PROGRAM_LIMIT_EXCEEDED, message));
        }
        self.state.borrow_mut().channels = (!channels.is_empty()).then(|| channels.into());
        Ok(tag)
    }
}
