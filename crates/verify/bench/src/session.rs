//! A connection that outlives its gateway: it moves to the next URL, and goes home when it can.

use std::future::poll_fn;
use std::pin::Pin;
use std::task::Poll;
use std::time::{Duration, Instant};

use anyhow::Context;
use client::{Connection, Statement, Url, within};
use tokio::time::{Sleep, sleep_until};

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
    pub alarm: Alarm,
    requests: u32,
}

/// A timer for deadlines that only get later. It is set again only when it rings, since nearly all are met.
#[derive(Default)]
pub struct Alarm(Option<(Pin<Box<Sleep>>, Instant)>);

impl Alarm {
    /// `None` if `work` has not ended by the `deadline`.
    pub fn within<F: Future>(
        &mut self,
        deadline: Instant,
        mut work: Pin<&mut F>,
    ) -> impl Future<Output = Option<F::Output>> {
        poll_fn(move |task| {
            if let Poll::Ready(output) = work.as_mut().poll(task) {
                return Poll::Ready(Some(output));
            }
            let (timer, set_for) =
                self.0.get_or_insert_with(|| (Box::pin(sleep_until(deadline.into())), deadline));
            while timer.as_mut().poll(task).is_ready() {
                if *set_for >= deadline {
                    return Poll::Ready(None);
                }
                *set_for = deadline;
                timer.as_mut().reset(deadline.into());
            }
            Poll::Pending
        })
    }
}

impl<'a> Session<'a> {
    /// Connects on first use.
    pub fn new(urls: &'a [Url], number: usize, statements: &'a [Statement]) -> Session<'a> {
        let home = number % urls.len();
        let gateway = (home + urls.len() - 1) % urls.len();
        Session {
            urls,
            statements,
            home,
            gateway,
            connection: None,
            connected_at: Instant::now(),
            alarm: Alarm::default(),
            requests: 0,
        }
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
        self.requests = self.requests.wrapping_add(1);
        if self.requests % 64 == 2 {
            self.name_working_set();
        }
        self.connection().await.is_ok()
    }

    /// Done again now and then, since buffers move, and so do sessions from task to task.
    fn name_working_set(&self) {
        let mut set = conveyor::WorkingSet::default();
        set.add(self);
        self.alarm.0.iter().for_each(|(timer, _)| set.add(&**timer));
        self.connection.iter().for_each(|connection| connection.add_to(&mut set));
        conveyor::set_working_set(set);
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
