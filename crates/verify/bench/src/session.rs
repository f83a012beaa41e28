//! A connection that outlives its gateway: it moves to the next URL, and goes home when it can.

use std::time::{Duration, Instant};

use anyhow::Context;
use client::{Connection, Statement, Url, within};

pub const CONNECT_LIMIT: Duration = Duration::from_secs(10);
const CONNECT_PAUSE: Duration = Duration::from_millis(50);
const HOMESICK_AFTER: Duration = Duration::from_secs(2);
/// How long work that is not measured keeps trying: enough for a whole cluster to restart.
pub const TIMEOUT: Duration = Duration::from_secs(120);

pub struct Session<'a> {
    urls: &'a [Url],
    statements: &'a [Statement],
    home: usize,
    /// The URL in use, or last tried.
    pub gateway: usize,
    connection: Option<Connection>,
    connected_at: Instant,
}

impl<'a> Session<'a> {
    /// Connects on first use.
    pub fn new(urls: &'a [Url], number: usize, statements: &'a [Statement]) -> Session<'a> {
        let home = number % urls.len();
        let gateway = (home + urls.len() - 1) % urls.len();
        Session { urls, statements, home, gateway, connection: None, connected_at: Instant::now() }
    }

    /// Connects at once, so that URLs of which none works are an error and not a wait.
    pub async fn open(
        urls: &'a [Url],
        number: usize,
        statements: &'a [Statement],
    ) -> anyhow::Result<Session<'a>> {
        let mut session = Session::new(urls, number, statements);
        let mut failures = 0;
        while let Err(error) = session.reconnect().await {
            failures += usize::from(!error.is_retryable());
            if failures == urls.len() || session.connected_at.elapsed() > TIMEOUT {
                return Err(error).context(format!("connecting to {}", urls[session.gateway]));
            }
        }
        Ok(session)
    }

    pub async fn connection(&mut self) -> client::Result<&mut Connection> {
        if self.connection.is_none() {
            Box::pin(self.reconnect()).await?;
        }
        Ok(self.connection.as_mut().expect("just connected"))
    }

    /// Between two requests: makes one try to be connected, and at home. Returns whether it is connected.
    pub async fn tidy(&mut self) -> bool {
        if self.gateway != self.home && self.connected_at.elapsed() > HOMESICK_AFTER {
            if let Ok(connection) = Box::pin(within(HOMESICK_AFTER / 4, self.dial(self.home))).await {
                (self.gateway, self.connection) = (self.home, Some(connection));
            }
            self.connected_at = Instant::now();
        }
        self.connection().await.is_ok()
    }

    /// After an error: leaves the session outside any transaction, or else without a connection.
    pub async fn recover(&mut self, error: &client::Error) {
        if let Some(mut connection) = self.connection.take()
            && !error.is_disconnection()
            && connection.roll_back().await.is_ok()
        {
            self.connection = Some(connection);
        }
    }

    pub fn hang_up(&mut self) {
        self.connection = None;
    }

    /// Whether `query` has any row.
    pub async fn finds(&mut self, query: &str) -> anyhow::Result<bool> {
        Ok(self.persist(async |it| it.query(query, |_| {}).await).await? > 0)
    }

    /// Repeats `work`, which must be safe to repeat, through conflicts and lost connections.
    pub async fn persist<T>(
        &mut self,
        work: impl AsyncFnMut(&mut Connection) -> client::Result<T>,
    ) -> client::Result<T> {
        self.persist_for(TIMEOUT, work).await
    }

    /// As [`Self::persist`], for work that may take up to `limit`.
    pub async fn persist_for<T>(
        &mut self,
        limit: Duration,
        mut work: impl AsyncFnMut(&mut Connection) -> client::Result<T>,
    ) -> client::Result<T> {
        let began = Instant::now();
        loop {
            let error = match within(limit, async { work(self.connection().await?).await }).await {
                Ok(value) => return Ok(value),
                Err(error) => error,
            };
            self.recover(&error).await;
            if !(error.is_retryable() || error.leaves_doubt()) || began.elapsed() > limit {
                return Err(error);
            }
            tokio::time::sleep(CONNECT_PAUSE * 2).await;
        }
    }

    async fn reconnect(&mut self) -> client::Result<()> {
        self.gateway = (self.gateway + 1) % self.urls.len();
        let result = within(CONNECT_LIMIT, self.dial(self.gateway)).await;
        if result.is_err() {
            tokio::time::sleep(CONNECT_PAUSE).await;
        }
        (self.connection, self.connected_at) = (Some(result?), Instant::now());
        Ok(())
    }

    async fn dial(&self, gateway: usize) -> client::Result<Connection> {
        let mut connection = Connection::open(&self.urls[gateway]).await?;
        connection.prepare_all(self.statements).await?;
        Ok(connection)
    }
}
