//! What a story needs of the simulated cluster, or of a real server.

use std::time::Duration;

use futures_util::future::LocalBoxFuture;

use crate::reply::{Refusal, Reply};
use crate::story::Statement;

pub trait Server {
    /// With no `user`, it is the superuser, and with no `database`, the server's first. `gateway` may be any number.
    fn connect(
        &mut self,
        gateway: usize,
        user: Option<&str>,
        database: Option<&str>,
    ) -> LocalBoxFuture<'static, Result<Box<dyn Link>, Refusal>>;

    /// Runs `work` until it is done, or for `limit` by the server's clock.
    fn run_for(&mut self, limit: Duration, work: LocalBoxFuture<()>);
}

/// A connection. To drop it is to hang up.
pub trait Link {
    fn send(&mut self, request: Request) -> LocalBoxFuture<'_, Reply>;
}

/// All that a client sends before it waits for ReadyForQuery.
pub enum Request {
    Simple(Statement),
    /// Parse and Describe, under this name.
    Prepare(String, Statement),
    /// Bind, Describe and Execute. If the name is empty, a Parse comes first.
    Execute(String, Statement),
    /// Bind, Describe and Execute for each of these prepared statements, and then one Sync.
    Pipeline(Vec<(String, Statement)>),
}

impl Request {
    pub fn simple(text: impl Into<String>) -> Request {
        Request::Simple(Statement { text: text.into(), ..Statement::default() })
    }
}
