//! Guests lose their rights in the middle of a transaction. Once the REVOKE has returned, no statement may succeed.
//! Most gateways take a pass for a guest at its first question.

use super::Buyer;
use crate::sessions::Connection;
use protocol::Node;
use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};
use transaction::Database;
use types::Result;

const SCHEMA: &str = "CREATE TABLE vault (guest bigint PRIMARY KEY, visits int);
    CREATE ROLE keyholders;
    GRANT ALL ON vault TO keyholders";

/// The guests whose rights nobody has set about revoking yet.
#[derive(Default)]
pub struct Guests(RefCell<Vec<Weak<Guest>>>);

struct Guest {
    number: i64,
    gateway: Database,
    /// The REVOKE has returned.
    is_revoked: Cell<bool>,
}

impl Guests {
    /// Takes a guest who is still there, and whose gateway's stream is at least `lag` epochs behind that of `ours`.
    fn take(&self, lag: u64, ours: &Database) -> Option<Rc<Guest>> {
        let position = |gateway: &Database| gateway.report().epoch.unwrap_or_default().0;
        let (guests, present) = (&mut *self.0.borrow_mut(), position(ours));
        guests.retain(|guest| guest.strong_count() > 0);
        let is_behind = |guest: Rc<Guest>| present.saturating_sub(position(&guest.gateway)) >= lag;
        let place = guests.iter().position(|guest| guest.upgrade().is_some_and(is_behind))?;
        guests.swap_remove(place).upgrade()
    }
}

impl Buyer {
    pub(super) async fn visit_or_revoke(&mut self) -> Result<()> {
        if self.say("SELECT to_regclass('vault') IS NULL").await? == ["t"] {
            return match self.say(SCHEMA).await {
                Err(error) if ["42P07", "42710"].contains(&error.code.as_str()) => Ok(()),
                created => created.map(drop),
            };
        }
        if self.client.percent(50) {
            return match self.visit().await {
                Err(error) if error.code == "42501" => self.say("ROLLBACK").await.map(drop),
                visited => visited,
            };
        }
        let Some(guest) = self.await_laggard().await else { return Ok(()) };
        if let Err(error) = self.say(&format!("DROP ROLE guest_{}", guest.number)).await {
            if error.code != "40003" {
                return Err(error);
            }
            self.client.stage.count("repeated_revokes_total");
            self.say(&format!("DROP ROLE IF EXISTS guest_{}", guest.number)).await?;
        }
        guest.is_revoked.set(true);
        Ok(())
    }

    /// Waits a while for a guest whose gateway is paused or cut off, and then may make do with any.
    async fn await_laggard(&self) -> Option<Rc<Guest>> {
        for _ in 0..self.up_to(40) {
            if let Some(guest) = self.sale.guests.take(150, &self.client.database) {
                return Some(guest);
            }
            self.client.stage.trace.clock.sleep(self.client.dice().millis(0..=100)).await;
        }
        self.sale.guests.take(0, &self.client.database)
    }

    /// A guest who keeps busy, and begins a new transaction whenever a pass no longer serves for the old one.
    async fn work_by_pass(&self, number: i64) -> Result<()> {
        let passed = || self.engine.metrics().into_iter().find(|it| it.0.contains("passed"));
        let mut connection = Connection::open(self.engine.clone());
        connection.simple(&format!("SET ROLE guest_{number}")).await?;
        let (guest, mut questions) = (self.announce_guest(number), 0);
        for _ in 0..self.up_to(150) {
            let text = match questions % 3 {
                0 => format!("ROLLBACK; BEGIN; INSERT INTO vault VALUES ({number}, 0)"),
                _ => format!("UPDATE vault SET visits = 1 WHERE guest = {number} RETURNING visits"),
            };
            let (is_revoked, before) = (guest.is_revoked.get(), passed());
            connection.session.pause();
            connection.simple(&text).await?;
            assert!(!is_revoked, "a revoked right works: guest {number} has run {text}");
            match questions % 3 != 0 && passed() > before {
                true => self.client.stage.count("statements_by_a_pass_total"),
                false => questions += 1,
            }
            self.client.stage.trace.clock.sleep(self.client.dice().millis(0..=40)).await;
        }
        Ok(())
    }

    fn announce_guest(&self, number: i64) -> Rc<Guest> {
        let guest =
            Rc::new(Guest { number, gateway: self.client.database.clone(), is_revoked: Cell::new(false) });
        self.sale.guests.0.borrow_mut().push(Rc::downgrade(&guest));
        guest
    }

    /// A guest whose queries are each all of their transaction.
    async fn look_in(&self, number: i64) -> Result<()> {
        let (mut connection, query) =
            (Connection::open(self.engine.clone()), "SELECT visits FROM vault WHERE guest = 0");
        connection.simple(&format!("SET ROLE guest_{number}")).await?;
        let guest = self.announce_guest(number);
        for _ in 0..self.up_to(80) {
            let is_revoked = guest.is_revoked.get();
            connection.simple(query).await?;
            assert!(!is_revoked, "a revoked right works: guest {number} has read alone");
            self.client.stage.trace.clock.sleep(self.client.dice().millis(0..=50)).await;
        }
        Ok(())
    }

    async fn visit(&mut self) -> Result<()> {
        let number = self.up_to(i64::MAX);
        self.say(&format!("CREATE ROLE guest_{number} IN ROLE keyholders")).await?;
        if self.client.percent(20) {
            return self.look_in(number).await;
        }
        if self.client.percent(40) {
            return self.work_by_pass(number).await;
        }
        self.say(&format!("BEGIN; SET LOCAL ROLE guest_{number}; INSERT INTO vault VALUES ({number}, 0)"))
            .await?;
        // Once it has the row's lock, it can write again while it is cut off.
        let write = format!("UPDATE vault SET visits = 1 WHERE guest = {number}");
        self.say(&write).await?;
        let guest = self.announce_guest(number);
        for _ in 0..self.up_to(100) {
            if guest.is_revoked.get() {
                break;
            }
            if self.client.percent(10) {
                self.say(&write).await?;
            }
            self.client.stage.trace.clock.sleep(self.client.dice().millis(0..=100)).await;
        }
        if !guest.is_revoked.get() {
            return self.say("COMMIT").await.map(drop);
        }
        self.client.stage.count("statements_after_a_revoke_total");
        let query = match self.up_to(5) {
            0 => format!("SELECT visits FROM vault WHERE guest = {number}"),
            1 => format!("{write} RETURNING visits"),
            2 => format!("UPDATE vault SET visits = ('secret ' || visits)::int WHERE guest = {number}"),
            _ => write,
        };
        // The error that quotes the row is none of those that a buyer expects.
        let rows = self.say(&query).await?;
        panic!("a revoked right works: guest {number} was shown {rows:?}");
    }
}
