//! Clients with a script: whatever needs a session of its own, several in a row, or a long time.
//!
//! They use the gateways' Unix sockets where those are known. Like a probe, each must get through its script once
//! more after the faults have ended, which shows any lock, lane or turn that was left behind.

use std::cell::Cell;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::try_join_all;
use rand::Rng;
use rand::rngs::SmallRng;
use tokio::time::sleep;

use super::{CHORE_PAUSE, Client, PROBE_PAUSE, RETRY_PAUSE, Recorder};
use crate::history::{Operation, Outcome};
use crate::workloads::{Call, batons, builds, chores, guards, offices, prices, tenants, tenures};

const STEPS_OF_A_TENURE: usize = 3;
const POSTING_PAUSE: Duration = Duration::from_secs(4);

impl Recorder<'_> {
    pub(super) async fn run_errands(&self) -> Result<()> {
        let gateways = || 0..self.urls.len();
        let join =
            |_: &mut _| Call::Guards(guards::Call::under_advisory_lock(self.sizes.round(self.last_id.get())));
        let trade = |random: &mut _| Call::Prices(prices::Call::draw(random, false));
        let linger = |random: &mut _| Call::Prices(prices::Call::draw(random, true));
        let race = |random: &mut _| Call::Batons(batons::Call::draw(random));
        tokio::try_join!(
            try_join_all(gateways().map(|gateway| self.repeat(gateway, race))),
            try_join_all(gateways().map(|gateway| self.repeat(gateway, join))),
            try_join_all(gateways().map(|gateway| self.repeat(gateway, trade))),
            try_join_all(gateways().map(|gateway| self.repeat(gateway, linger))),
            try_join_all(gateways().map(|gateway| self.take_turns(gateway))),
            try_join_all(gateways().map(|gateway| self.exchange_notifications(gateway))),
            try_join_all((0..offices::OFFICES).map(|office| self.reform(office))),
            self.keep_up("a database's life", CHORE_PAUSE, async || self.let_to_a_tenant().await),
            self.keep_up("an online build", CHORE_PAUSE, async || self.build_under_moving_keys().await),
            self.keep_up("a burst of large commits", POSTING_PAUSE, async || self.post().await),
        )?;
        Ok(())
    }

    async fn repeat(&self, gateway: usize, draw: impl Fn(&mut SmallRng) -> Call) -> Result<()> {
        let mut client = self.local_client(gateway);
        while self.stopped_at.get().is_none() {
            let call = draw(&mut self.random.borrow_mut());
            self.perform(&mut client, call).await?;
            sleep(2 * PROBE_PAUSE).await;
        }
        Ok(())
    }

    async fn take_turns(&self, gateway: usize) -> Result<()> {
        self.keep_up("a turn under the advisory lock", RETRY_PAUSE, async || self.hold_lock(gateway).await)
            .await
    }

    /// Stays with its lock through any failure, until it is told that the lock is lost or its session ends.
    async fn hold_lock(&self, gateway: usize) -> Result<bool> {
        let mut client = self.local_client(gateway);
        let (waits, unlocks) = self.random.borrow_mut().random();
        let locking =
            self.attempt(&mut client, Call::Tenures(tenures::Call::Lock { waits, got: false })).await?;
        let Some(Operation { id, call: Call::Tenures(tenures::Call::Lock { got: true, .. }), .. }) = locking
        else {
            return Ok(false);
        };
        let mut steps = 0;
        while steps < STEPS_OF_A_TENURE && client.connection.is_some() && !self.is_overdue() {
            let step = Call::Tenures(tenures::Call::Step { tenure: id, number: None });
            match self.attempt(&mut client, step).await?.map(|step| step.outcome) {
                Some(Outcome::Committed) => steps += 1,
                Some(Outcome::Failed { code, .. }) if code == tenures::LOCK_LOST => break,
                _ => {}
            }
            sleep(RETRY_PAUSE).await;
        }
        if unlocks {
            self.perform(&mut client, Call::Tenures(tenures::Call::Unlock)).await?;
        }
        Ok(steps == STEPS_OF_A_TENURE)
    }

    /// Listens at one gateway, anew whenever the connection is lost, and sends from the next.
    async fn exchange_notifications(&self, gateway: usize) -> Result<()> {
        use crate::workloads::notifications::Call::{Hear, Listen, Send};
        let (mut client, mut sender) =
            (self.local_client(gateway), self.client((gateway + 1) % self.urls.len()));
        let mut listening = None;
        let exchange = async || {
            let Some(listener) = listening.filter(|_| client.connection.is_some()) else {
                client.connection = None;
                let listen = self.attempt(&mut client, Call::Notifications(Listen)).await?;
                listening = listen.filter(|it| it.outcome == Outcome::Committed).map(|it| it.id);
                return Ok(false);
            };
            let commits = self.random.borrow_mut().random_bool(0.8);
            let sent = self.attempt(&mut sender, Call::Notifications(Send { commits })).await?;
            let hear = Call::Notifications(Hear { listener, heard: Vec::new() });
            Ok(match (sent, self.attempt(&mut client, hear).await?.map(|it| it.call)) {
                (Some(sent), Some(Call::Notifications(Hear { heard, .. }))) => heard.contains(&sent.id),
                _ => false,
            })
        };
        self.keep_up("a notification", 4 * PROBE_PAUSE, exchange).await
    }
    async fn reform(&self, office: usize) -> Result<()> {
        let clerk = |gateway| {
            let client = self.local_client(gateway);
            Client { url: client.url.clone().with_user(offices::CLERK, &self.clerk_password), ..client }
        };
        let mut clerks: Vec<_> = (0..self.urls.len()).map(clerk).collect();
        let reform = async || {
            let change =
                Call::Offices(offices::Call::Change { office, grants: self.random.borrow_mut().random() });
            let is_changed = self.perform(&mut self.any_client(), change).await?;
            let inspect =
                Call::Offices(offices::Call::Inspect { office, edition_and_granted: None, default: None });
            try_join_all(clerks.iter_mut().map(|clerk| self.perform(clerk, inspect.clone()))).await?;
            Ok(is_changed)
        };
        self.keep_up("a change of rights", CHORE_PAUSE, reform).await
    }

    async fn let_to_a_tenant(&self) -> Result<bool> {
        let database = format!("check_tenant_{}", self.random.borrow_mut().random::<u64>());
        let mut tenant = self.any_client();
        tenant.url = tenant.url.with_database(&database);
        let create = Call::Tenants(tenants::Call::Create { database: database.clone() });
        let is_furnished = self.perform(&mut self.any_client(), create).await?
            && self.perform(&mut tenant, Call::Tenants(tenants::Call::Furnish)).await?;
        let drop = Call::Tenants(tenants::Call::Drop { database });
        while !self.perform(&mut self.any_client(), drop.clone()).await? {
            if self.is_overdue() {
                return Ok(false);
            }
            sleep(RETRY_PAUSE).await;
        }
        if is_furnished && tenant.connection.is_some() {
            self.perform(&mut tenant, Call::Tenants(tenants::Call::Trespass)).await?;
        }
        Ok(is_furnished)
    }

    /// Returns whether the build came to an answer: that it is done, or that a row breaks it.
    async fn build_under_moving_keys(&self) -> Result<bool> {
        let site = builds::Site::draw(&mut self.random.borrow_mut());
        let call = |step| Call::Builds(builds::Call { site, step });
        let (mut builder, mut mover) = (self.any_client(), self.any_client());
        let mut outcome = None;
        if self.perform(&mut builder, call(builds::Step::Create)).await? {
            let is_building = Cell::new(true);
            let build = async {
                let operation = self.attempt(&mut builder, call(builds::Step::Build)).await;
                is_building.set(false);
                operation
            };
            let keep_moving = async {
                while is_building.get() {
                    self.perform(&mut mover, call(builds::Step::Move)).await?;
                    let pause = PROBE_PAUSE.mul_f64(self.random.borrow_mut().random());
                    sleep(pause).await;
                }
                Ok(())
            };
            outcome = tokio::try_join!(build, keep_moving)?.0.map(|operation| operation.outcome);
        }
        if outcome == Some(Outcome::Committed) {
            self.perform(&mut mover, call(builds::Step::Count { found: None })).await?;
        }
        self.perform(&mut builder, call(builds::Step::Drop)).await?;
        let is_refused = matches!(&outcome, Some(Outcome::Failed { code, .. }) if code == site.violation());
        Ok(is_refused || outcome == Some(Outcome::Committed))
    }

    async fn post(&self) -> Result<bool> {
        let post = async |poster| {
            self.perform(&mut self.any_client(), Call::Chores(chores::Call::Post { poster })).await
        };
        Ok(!try_join_all((0..chores::POSTERS).map(post)).await?.contains(&false))
    }

    fn local_client(&self, gateway: usize) -> Client {
        Client { url: self.sockets[gateway].clone(), ..self.client(gateway) }
    }

    fn any_client(&self) -> Client {
        self.local_client(self.random.borrow_mut().random_range(0..self.urls.len()))
    }
}
