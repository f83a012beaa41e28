//! A small on-sale in ordinary SQL, with the schema changing under it.
//!
//! The oracle still checks every stream, every answer of a replica and every commit's right to its
//! rows. What only SQL knows is checked here, by queries that must find nothing at any snapshot.

mod builds;
mod calls;
mod deposits;
mod gates;
mod groups;
mod loads;
mod migrations;
mod rewrites;
mod rights;
mod scores;
mod serials;
mod tenants;
mod venues;
mod vouchers;

use super::{Connection, Engines, Rows, engine_with};
use crate::workload::Client;
use futures_util::FutureExt;
use futures_util::future::{LocalBoxFuture, select};
use session::BulkSizes;
use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;
use types::Result;

const SCHEMA: &str = "
    CREATE TABLE wallets (account bigint PRIMARY KEY, balance numeric(9, 2) NOT NULL CHECK (balance >= 0));
    CREATE TABLE inventory (event int PRIMARY KEY, remaining int NOT NULL CHECK (remaining >= 0));
    CREATE TABLE seats (event int, seat int, order_id bigint, PRIMARY KEY (event, seat));
    CREATE TABLE orders (order_id bigint PRIMARY KEY, account bigint NOT NULL REFERENCES wallets, paid bool NOT NULL);
    CREATE TABLE clubs (club int PRIMARY KEY);
    CREATE TABLE fans (fan bigserial PRIMARY KEY, name int UNIQUE, club int REFERENCES clubs, city int);
    CREATE TABLE stewards (steward int PRIMARY KEY, on_duty bool NOT NULL);
    CREATE TABLE tills (till int PRIMARY KEY, role text UNIQUE, takings int NOT NULL);
    CREATE TABLE venues (event int PRIMARY KEY);
    INSERT INTO venues VALUES (0);
    INSERT INTO tills VALUES (0, 'open', 0), (1, 'spare', 0);
    INSERT INTO wallets SELECT n, 50 FROM generate_series(0, 3) n;
    INSERT INTO inventory VALUES (0, 6);
    INSERT INTO seats SELECT 0, n, NULL FROM generate_series(0, 7) n;
    INSERT INTO stewards VALUES (0, true), (1, true), (2, true)";

/// Each finds what must never be. There are more seats than inventory, so the counter is the limit.
const AUDITS: &[&str] = &[
    "SELECT 'money' WHERE (SELECT sum(balance) FROM wallets) + (SELECT 10 * count(*) FROM orders WHERE paid) <> 200",
    "SELECT 'stock' FROM inventory WHERE event = 0
        AND (remaining < 0 OR remaining + (SELECT count(order_id) FROM seats WHERE event = 0) <> 6)",
    "SELECT 'seats of', o.order_id FROM orders o LEFT JOIN seats s ON s.order_id = o.order_id AND s.event = 0
        GROUP BY o.order_id, o.paid HAVING count(s.seat) <> o.paid::int",
    "SELECT 'overdrawn', account FROM wallets WHERE balance < 0",
    "SELECT 'twice', name FROM fans GROUP BY name HAVING count(*) > 1",
    "SELECT 'orphan', fan FROM fans WHERE club NOT IN (SELECT club FROM clubs)",
    "SELECT 'index' WHERE (SELECT count(*) FROM fans WHERE city = 1) <> (SELECT count(*) FROM fans WHERE city + 0 = 1)",
    "SELECT 'takings in spare till', till FROM tills WHERE role = 'spare' AND takings <> 0",
    "SELECT 'nobody on duty' WHERE NOT EXISTS (SELECT FROM stewards WHERE steward IN (0, 1, 2) AND on_duty)",
];

const TAKE_SEAT: &str =
    "UPDATE seats SET order_id = $1 WHERE event = 0 AND seat = $2 AND order_id IS NULL RETURNING seat";
const PAY: &str = "UPDATE wallets SET balance = balance - 10 WHERE account = $1";
const RECORD: &str = "INSERT INTO orders (order_id, account, paid) VALUES ($1, $2, true)";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Errand {
    Checkout,
    Refund,
    Gift,
    Browse,
    Audit,
    Membership,
    ChangeSchema,
    BuildOnline,
    GoOffDuty,
    Till,
    Migrate,
    Load,
    NumberStubs,
    VisitOrRevoke,
    Gates,
    FollowTheMatch,
    Venues,
    PromoteShows,
    Deposit,
    CallForService,
    RedeemVouchers,
    ArriveInAParty,
}

const ERRANDS: &[Errand] = {
    use Errand::*;
    &[
        Checkout,
        Checkout,
        Checkout,
        Refund,
        Refund,
        Gift,
        Browse,
        Audit,
        Membership,
        Membership,
        ChangeSchema,
        BuildOnline,
        GoOffDuty,
        Till,
    ]
};

/// What the buyers share.
#[derive(Default)]
pub struct Sale {
    /// Half of all errands are of this kind.
    speciality: Option<Errand>,
    /// What the buyers have been told about their orders: that it is placed, that it is not, or nothing.
    orders: RefCell<BTreeMap<i64, Option<bool>>>,
    numbers: serials::Shown,
    scores: scores::Shown,
    guests: rights::Guests,
    engines: Engines,
    logins: Cell<i32>,
    /// How many calls have been told that they are served.
    served: Cell<i64>,
    /// The most uses of each voucher that have been acknowledged.
    vouchers: RefCell<BTreeMap<i64, i64>>,
}

struct Buyer {
    client: Rc<Client>,
    engine: Rc<session::Engine>,
    connection: Connection,
    sale: Rc<Sale>,
}

impl Sale {
    pub fn among_migrations() -> Sale {
        Sale { speciality: Some(Errand::Migrate), ..Sale::default() }
    }

    pub fn among_loads() -> Sale {
        Sale { speciality: Some(Errand::Load), ..Sale::default() }
    }

    pub fn among_serials() -> Sale {
        Sale { speciality: Some(Errand::NumberStubs), ..Sale::default() }
    }

    pub fn among_guests() -> Sale {
        Sale { speciality: Some(Errand::VisitOrRevoke), ..Sale::default() }
    }

    pub fn has_guests(&self) -> bool {
        self.speciality == Some(Errand::VisitOrRevoke)
    }

    pub fn among_gates() -> Sale {
        Sale { speciality: Some(Errand::Gates), ..Sale::default() }
    }

    pub fn among_scores() -> Sale {
        Sale { speciality: Some(Errand::FollowTheMatch), ..Sale::default() }
    }

    pub fn among_venues() -> Sale {
        Sale { speciality: Some(Errand::Venues), ..Sale::default() }
    }

    pub fn among_tenants() -> Sale {
        Sale { speciality: Some(Errand::PromoteShows), ..Sale::default() }
    }

    pub fn among_deposits() -> Sale {
        Sale { speciality: Some(Errand::Deposit), ..Sale::default() }
    }

    pub fn among_calls() -> Sale {
        Sale { speciality: Some(Errand::CallForService), ..Sale::default() }
    }

    pub fn among_vouchers() -> Sale {
        Sale { speciality: Some(Errand::RedeemVouchers), ..Sale::default() }
    }

    pub fn among_parties() -> Sale {
        Sale { speciality: Some(Errand::ArriveInAParty), ..Sale::default() }
    }

    pub fn has_serials(&self) -> bool {
        self.speciality == Some(Errand::NumberStubs)
    }

    fn has_loads(&self) -> bool {
        self.speciality == Some(Errand::Load)
    }

    /// The clients must be those of one gateway.
    pub fn attend(self: &Rc<Sale>, clients: Vec<Client>) -> Vec<LocalBoxFuture<'static, ()>> {
        let first = &clients[0];
        let sizes = if self.has_loads() { loads::sizes(&mut first.dice()) } else { BulkSizes::default() };
        let reaches_everyone = self.has_guests() && first.percent(30);
        let peers = if reaches_everyone { self.engines.clone() } else { Engines::default() };
        let engine =
            engine_with(&first.database, first.stage.trace.clock.clone(), first.dice(), sizes, peers);
        self.engines.borrow_mut().push(Rc::downgrade(&engine));
        let buyer = |client| Buyer {
            client: Rc::new(client),
            engine: engine.clone(),
            connection: Connection::open(engine.clone()),
            sale: self.clone(),
        };
        clients.into_iter().map(buyer).map(|buyer| buyer.run().boxed_local()).collect()
    }
}

impl Buyer {
    async fn run(self) {
        if self.client.number == 0 && self.sale.has_guests() && self.client.percent(70) {
            let engine = self.engine.clone();
            select(pin!(self.shop()), pin!(engine.tend_passes())).await;
            return;
        }
        if self.client.number != 0 || !self.sale.has_loads() {
            return self.shop().await;
        }
        let (client, engine) = (self.client.clone(), self.engine.clone());
        let tidy = async {
            // Such a gateway lets its leases expire.
            let is_negligent = client.percent(30);
            while is_negligent && !client.stage.closing.get() {
                client.stage.trace.clock.sleep(Duration::from_millis(100)).await;
            }
            engine.tidy().await;
        };
        select(pin!(self.shop()), pin!(tidy)).await;
    }

    async fn shop(mut self) {
        let leisure = self.client.dice().millis(100..=800);
        self.insist(Buyer::create_tables).await;
        while !self.client.stage.closing.get() {
            let speciality = self.sale.speciality.filter(|_| self.client.percent(50));
            let errand = speciality.unwrap_or_else(|| self.client.dice().pick(ERRANDS));
            let client = self.client.clone();
            let Some(result) = client.unless_bored(self.errand(errand)).await else {
                self.connection = Connection::open(self.engine.clone());
                continue;
            };
            let name = if result.is_ok() { "sql_successes_total" } else { "sql_refusals_total" };
            self.client.stage.count(name);
            self.recover_from(result).await;
            self.client.rest(leisure).await;
        }
        if self.client.number == 0 {
            self.insist(Buyer::close).await;
        }
    }

    async fn insist(&mut self, work: impl AsyncFn(&mut Buyer) -> Result<()>) {
        while let Err(error) = work(self).await {
            self.recover_from(Err(error)).await;
            self.client.stage.trace.clock.sleep(self.client.dice().millis(5..=100)).await;
        }
    }

    async fn recover_from(&mut self, result: Result<()>) {
        if let Err(error) = result {
            // Retry, outcome unknown, lock not available, and a broken foreign key, unique or check.
            let expected = ["40001", "40P01", "40003", "55P03", "23503", "23505", "23514"];
            assert!(expected.contains(&error.code.as_str()), "wrong error: {error:?}");
            self.say("ROLLBACK").await.expect("a rollback cannot fail");
        }
    }

    async fn create_tables(&mut self) -> Result<()> {
        match self.say("SELECT FROM inventory WHERE event = 0").await {
            Err(error) if error.code == "42P01" => {}
            found => return found.map(drop),
        }
        if self.sale.speciality == Some(Errand::Deposit) {
            self.open_banks().await?;
        }
        let special = match self.sale.speciality {
            Some(Errand::Gates) => gates::SCHEMA,
            Some(Errand::CallForService) => calls::SCHEMA,
            Some(Errand::RedeemVouchers) => vouchers::SCHEMA,
            Some(Errand::ArriveInAParty) => groups::SCHEMA,
            Some(Errand::FollowTheMatch) => scores::SCHEMA,
            Some(Errand::Venues) => venues::SCHEMA,
            Some(Errand::PromoteShows) => tenants::SCHEMA,
            _ => "",
        };
        match self.say(&format!("{special}{SCHEMA}")).await {
            Err(error) if error.code == "42P07" => Ok(()),
            created => created.map(drop),
        }
    }

    async fn errand(&mut self, errand: Errand) -> Result<()> {
        match errand {
            Errand::Checkout => self.checkout().await,
            Errand::Refund => self.refund().await,
            Errand::Gift => self.gift().await,
            Errand::Browse => self.browse().await,
            Errand::Audit => self.audit(self.client.dice().pick(AUDITS)).await,
            Errand::Membership => self.membership().await,
            Errand::ChangeSchema => self.change_schema().await,
            Errand::BuildOnline => self.build_online().await,
            Errand::GoOffDuty => self.go_off_duty().await,
            Errand::Till => self.till().await,
            Errand::NumberStubs => self.number_stubs().await,
            Errand::VisitOrRevoke => self.visit_or_revoke().await,
            Errand::Gates => self.tend_gates().await,
            Errand::FollowTheMatch => self.follow_the_match().await,
            Errand::Venues => self.tend_venues().await,
            Errand::PromoteShows => self.promote_shows().await,
            Errand::Deposit => self.make_deposits().await,
            Errand::CallForService => self.call_for_service().await,
            Errand::RedeemVouchers => self.redeem_vouchers().await,
            Errand::ArriveInAParty => self.arrive_in_a_party().await,
            Errand::Migrate => self.migrate().await,
            Errand::Load if self.client.percent(25) => self.rewrite_beside_writers().await,
            Errand::Load => self.load().await,
        }
    }

    async fn checkout(&mut self) -> Result<()> {
        let order = self.sale.orders.borrow().len() as i64;
        self.sale.orders.borrow_mut().insert(order, None);
        let mut id = None;
        let placed = match self.buy(order, &mut id).await {
            Err(error) if error.code == "40003" => self.ask_outcome(id).await,
            Err(error) => {
                self.sale.orders.borrow_mut().insert(order, Some(false));
                return Err(error);
            }
            Ok(placed) => Some(placed),
        };
        self.sale.orders.borrow_mut().insert(order, placed);
        Ok(())
    }

    async fn buy(&mut self, order: i64, id: &mut Option<String>) -> Result<bool> {
        let (account, mut seat) = (self.up_to(3), self.up_to(7));
        self.begin().await?;
        if self.client.percent(30) {
            *id = self.say("SELECT pg_current_xact_id()").await?.pop();
        }
        if self.client.percent(30) {
            let best = "SELECT seat FROM seats WHERE event = 0 AND order_id IS NULL ORDER BY seat LIMIT 1 FOR UPDATE SKIP LOCKED";
            seat = self.number(best).await?.unwrap_or(seat);
        }
        let has_seat = !self.send(&[(TAKE_SEAT, &[order, seat])]).await?.is_empty();
        let take = self.client.dice().pick(&[
            "UPDATE inventory SET remaining = remaining - 1 WHERE event = 0 RETURNING event",
            "UPDATE inventory SET remaining = remaining - 1 WHERE event = 0 AND remaining >= 1 RETURNING event",
            "UPDATE inventory SET remaining = remaining - 1 WHERE event = 0 RETURNING remaining",
            "INSERT INTO inventory AS i VALUES (0, 0) ON CONFLICT (event) DO UPDATE SET remaining = i.remaining - 1 RETURNING event",
        ]);
        if !has_seat || self.say(take).await?.is_empty() {
            return self.say("ROLLBACK").await.map(|_| false);
        }
        let rest: [(&str, &[i64]); 3] = [(PAY, &[account]), (RECORD, &[order, account]), ("COMMIT", &[])];
        for statements in rest.chunks(self.client.dice().pick(&[1, 3])) {
            self.send(statements).await?;
        }
        Ok(true)
    }

    async fn ask_outcome(&mut self, id: Option<String>) -> Option<bool> {
        self.say("ROLLBACK").await.expect("a rollback cannot fail");
        match self.say(&format!("SELECT pg_xact_status('{}')", id?)).await.ok()?[0].as_str() {
            "in progress" => None,
            outcome => Some(outcome == "committed"),
        }
    }

    async fn refund(&mut self) -> Result<()> {
        self.begin().await?;
        let (seat, lock) =
            (self.up_to(7), self.client.dice().pick(&["", "FOR UPDATE", "FOR UPDATE NOWAIT", "FOR SHARE"]));
        if let Some(order) = self
            .number(&format!("SELECT order_id FROM seats WHERE event = 0 AND seat = {seat} {lock}"))
            .await?
        {
            self.say(&format!("UPDATE seats SET order_id = NULL WHERE event = 0 AND seat = {seat}")).await?;
            let account = self
                .number(&format!("UPDATE orders SET paid = false WHERE order_id = {order} RETURNING account"))
                .await?;
            let account =
                account.unwrap_or_else(|| panic!("half a transaction: seat {seat} has no order {order}"));
            self.send(&[("UPDATE wallets SET balance = balance + 10 WHERE account = $1", &[account])])
                .await?;
            self.say("UPDATE inventory SET remaining = remaining + 1 WHERE event = 0").await?;
        }
        self.say("COMMIT").await.map(drop)
    }

    /// As an ORM would: read, work it out, and write the result. Or all in one message.
    async fn gift(&mut self) -> Result<()> {
        let (from, to) = (self.up_to(3), self.up_to(3));
        let give = format!("UPDATE wallets SET balance = balance + 3 WHERE account = {to}");
        if self.client.percent(50) {
            let take = format!("UPDATE wallets SET balance = balance - 3 WHERE account = {from}");
            return self.say(&format!("{take}; {give}")).await.map(drop);
        }
        self.begin().await?;
        let balance =
            self.number(&format!("SELECT balance::int FROM wallets WHERE account = {from}")).await?;
        let left = balance.expect("every account has a wallet") - 3;
        self.send(&[("UPDATE wallets SET balance = $1 WHERE account = $2", &[left, from])]).await?;
        self.say(&format!("SAVEPOINT once; {give}; ROLLBACK TO once")).await?;
        self.say(&format!("{give}; COMMIT")).await.map(drop)
    }

    async fn browse(&mut self) -> Result<()> {
        let recent: Vec<_> =
            self.sale.orders.borrow().iter().rev().take(5).map(|(order, told)| (*order, *told)).collect();
        let Some((order, Some(placed))) = self.client.dice().pick_any(&recent) else { return Ok(()) };
        let found = self.send(&[("SELECT paid FROM orders WHERE order_id = $1", &[order])]).await?;
        assert!(
            found.is_empty() != placed,
            "wrong read: order {order} is {found:?}, and its buyer was told {placed}"
        );
        Ok(())
    }

    async fn audit(&mut self, query: &str) -> Result<()> {
        let found = self.say(query).await?;
        assert!(found.is_empty(), "broken books: {found:?}");
        Ok(())
    }

    /// Deletes a club that has no fan at the snapshot, but has got one since.
    async fn disband_too_late(&mut self) -> Result<()> {
        let club = 100 + self.up_to(1 << 30);
        self.say(&format!("INSERT INTO clubs VALUES ({club})")).await?;
        self.begin().await?;
        self.say("SELECT FROM venues").await?;
        let mut rival = self.rival();
        let joined = rival.say(&format!("INSERT INTO fans (name, club) VALUES ({club}, {club})")).await;
        rival.recover_from(joined.map(drop)).await;
        self.say(&format!("DELETE FROM clubs WHERE club = {club}; COMMIT")).await.map(drop)
    }

    async fn membership(&mut self) -> Result<()> {
        if self.client.percent(10) {
            return self.disband_too_late().await;
        }
        let (name, club, city) = (self.up_to(3), self.up_to(1), self.up_to(1));
        let statement = match self.up_to(6) {
            0 | 1 => format!("INSERT INTO fans (name, club, city) VALUES ({name}, {club}, {city})"),
            2 => format!("UPDATE fans SET city = {city}, name = {} WHERE name = {name}", self.up_to(3)),
            3 => format!("DELETE FROM fans WHERE name = {name}"),
            4 | 5 => format!("INSERT INTO clubs VALUES ({club}) ON CONFLICT DO NOTHING"),
            _ => format!("DELETE FROM clubs WHERE club = {club}"),
        };
        self.begin().await?;
        self.say(&statement).await?;
        self.say("COMMIT").await.map(drop)
    }

    async fn change_schema(&mut self) -> Result<()> {
        let statement = self.client.dice().pick(&[
            "CREATE INDEX IF NOT EXISTS by_city ON fans (city)",
            "CREATE INDEX IF NOT EXISTS by_city ON fans (city)",
            "DROP INDEX IF EXISTS by_city",
            "ALTER TABLE wallets ADD COLUMN IF NOT EXISTS points int NOT NULL DEFAULT 7",
            "ALTER TABLE wallets DROP COLUMN IF EXISTS points",
        ]);
        self.say(statement).await.map(drop)
    }

    /// Write skew, which only SERIALIZABLE prevents.
    async fn go_off_duty(&mut self) -> Result<()> {
        self.say("BEGIN ISOLATION LEVEL SERIALIZABLE").await?;
        let on_duty =
            self.number("SELECT count(*) FROM stewards WHERE steward IN (0, 1, 2) AND on_duty").await?;
        assert!(on_duty > Some(0), "broken books: nobody on duty");
        let (stays, steward) = (on_duty == Some(1), self.up_to(2));
        self.say(&format!("UPDATE stewards SET on_duty = {stays} WHERE steward = {steward}; COMMIT"))
            .await
            .map(drop)
    }

    /// A delta finds its row by a unique key, which may meanwhile go to another row.
    async fn till(&mut self) -> Result<()> {
        let swap =
            "UPDATE tills t SET role = o.role, takings = o.takings FROM tills o WHERE o.till = 1 - t.till";
        let statement = self.client.dice().pick(&[
            swap,
            swap,
            "UPDATE tills SET takings = takings + 1 WHERE role = 'open'",
            "INSERT INTO tills AS t VALUES (2, 'open', 0) ON CONFLICT (role) DO UPDATE SET takings = t.takings + 1",
        ]);
        self.begin().await?;
        self.say(statement).await?;
        self.say("COMMIT").await.map(drop)
    }

    async fn close(&mut self) -> Result<()> {
        let told = self.sale.orders.borrow().clone();
        let found = self.say("SELECT order_id FROM orders").await?;
        for (order, placed) in told.into_iter().filter_map(|(order, told)| Some((order, told?))) {
            assert!(
                found.contains(&order.to_string()) == placed,
                "broken books: the buyer of {order} was told {placed}"
            );
        }
        for query in AUDITS {
            self.audit(query).await?;
        }
        // The run fails unless every lease comes to an end.
        while self.sale.has_loads() && self.audit_storage().await != Some(false) {
            self.client.stage.trace.clock.sleep(Duration::from_millis(100)).await;
        }
        self.say(&format!(
            "INSERT INTO stewards VALUES ({}, false) ON CONFLICT DO NOTHING",
            100 + self.client.gateway
        ))
        .await
        .map(drop)
    }

    async fn begin(&mut self) -> Result<Rows> {
        let serializable = self.client.percent(self.client.stage.mix.serializable_percent);
        self.say(if serializable { "BEGIN ISOLATION LEVEL SERIALIZABLE" } else { "BEGIN" }).await
    }

    async fn say(&mut self, text: &str) -> Result<Rows> {
        self.client.dawdle().await;
        self.pause_session();
        let result = self.connection.simple(text).await;
        self.client.note(format_args!("{text} => {:?}", result.as_ref().map_err(|error| &error.message)));
        result
    }

    async fn send(&mut self, statements: &[(&str, &[i64])]) -> Result<Rows> {
        self.pause_session();
        let result = self.connection.pipeline(statements).await;
        self.client
            .note(format_args!("{statements:?} => {:?}", result.as_ref().map_err(|error| &error.message)));
        result
    }

    /// Tells the session that it has waited for its client, as a gateway does. Rights and the order of numbers rest on that.
    fn pause_session(&mut self) {
        if matches!(
            self.sale.speciality,
            Some(Errand::NumberStubs | Errand::VisitOrRevoke | Errand::PromoteShows | Errand::Deposit)
        ) {
            self.connection.session.pause();
        }
    }

    async fn number(&mut self, query: &str) -> Result<Option<i64>> {
        Ok(self.say(query).await?.first().and_then(|text| text.parse().ok()))
    }

    fn up_to(&self, most: i64) -> i64 {
        self.client.dice().between(0..=most)
    }
}
