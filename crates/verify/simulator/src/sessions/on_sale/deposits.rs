//! Deposits by `COPY`, locking cursors, `SKIP LOCKED`, routines, triggers and procedures, at both meanings of READ COMMITTED.
//!
//! Each deposit leaves a mark. A purse holds one coin for each of its marks, and a mark is there if its client was told so.

use super::{Buyer, Connection};
use types::Result;

/// The second has PostgreSQL's READ COMMITTED.
const DATABASES: [&str; 2] = ["ledgerline", "bank"];

const SCHEMA: &str = "
    CREATE TABLE purses (purse int PRIMARY KEY, coins int, note bigint);
    CREATE TABLE marks (purse int, mark bigint, PRIMARY KEY (purse, mark));
    CREATE TABLE slips (mark bigint PRIMARY KEY, purse int);
    INSERT INTO purses VALUES (0, 0), (1, 0);
    CREATE FUNCTION marked(int, bigint) RETURNS bigint LANGUAGE plpgsql AS
        'BEGIN PERFORM pg_sleep(0.01); INSERT INTO marks VALUES ($1, $2) ON CONFLICT DO NOTHING; RETURN $2; END';
    CREATE FUNCTION pay() RETURNS trigger LANGUAGE plpgsql AS
        'BEGIN UPDATE purses SET coins = coins + 1, note = marked(purse, NEW.mark) WHERE purse = NEW.purse; RETURN NEW; END';
    CREATE TRIGGER pay BEFORE INSERT OR UPDATE ON slips FOR EACH ROW EXECUTE FUNCTION pay();
    CREATE PROCEDURE twice(int, bigint) LANGUAGE plpgsql AS
        'BEGIN INSERT INTO slips VALUES ($2, $1); COMMIT;
        IF $2 % 3 = 0 THEN RAISE serialization_failure; END IF; INSERT INTO slips VALUES (-$2, $1); END'";

const AUDIT: &str = "SELECT 'a lost deposit', purse FROM purses
    WHERE purse IN (0, 1) AND coins <> (SELECT count(*) FROM marks WHERE marks.purse = purses.purse)";

impl Buyer {
    /// Does whatever others have not done yet.
    pub(super) async fn open_banks(&mut self) -> Result<()> {
        self.create_unless_there("CREATE DATABASE bank").await?;
        self.say("ALTER DATABASE bank SET ledgerline.read_committed = 'postgresql'").await?;
        for database in DATABASES {
            self.teller_at(database).await?.create_unless_there(SCHEMA).await?;
        }
        Ok(())
    }

    async fn create_unless_there(&mut self, script: &str) -> Result<()> {
        match self.say(script).await {
            Err(error) if error.code == "42P04" || error.code == "42P07" => Ok(()),
            created => created.map(drop),
        }
    }

    async fn teller_at(&self, database: &str) -> Result<Buyer> {
        self.sale.logins.update(|count| count + 1);
        let connection = Connection::enter(self.engine.clone(), database, 1 + self.sale.logins.get()).await?;
        Ok(Buyer { connection, ..self.rival() })
    }

    pub(super) async fn make_deposits(&mut self) -> Result<()> {
        let database = self.client.dice().pick(&DATABASES);
        let (mut teller, purse, mark) =
            (self.teller_at(database).await?, self.up_to(1), 1 + self.up_to(1 << 60));
        let told = match self.client.percent(20) {
            true => teller.say(&format!("CALL twice({purse}, {mark})")).await.map(|_| vec![mark, -mark]),
            false => teller.deposit_in_block(purse, [mark, -mark]).await,
        };
        let expected = match &told {
            Err(error) if error.code == "40003" => None,
            told => Some(Vec::from_iter(told.iter().flatten().map(i64::to_string))),
        };
        teller.recover_from(told.map(drop)).await;
        let marks = format!(
            "SELECT mark FROM marks WHERE purse = {purse} AND mark IN ({mark}, -{mark}) ORDER BY mark DESC"
        );
        let found = teller.say(&marks).await?;
        assert!(
            expected.as_ref().is_none_or(|it| *it == found),
            "broken books: {found:?} are marked, not {expected:?}"
        );
        found.iter().for_each(|_| self.client.stage.count("sql_deposits_total"));
        teller.audit(AUDIT).await
    }

    /// Returns those of the `marks` that it has committed.
    async fn deposit_in_block(&mut self, purse: i64, marks: [i64; 2]) -> Result<Vec<i64>> {
        let mut made = Vec::new();
        self.begin().await?;
        if self.client.percent(50) {
            self.say("SET LOCAL lock_timeout = 30").await?;
        }
        for mark in marks {
            self.say("SAVEPOINT step").await?;
            match self.deposit(purse, mark).await {
                Ok(has_marked) => made.extend(has_marked.then_some(mark)),
                Err(error) if ["40001", "40P01", "55P03"].contains(&error.code.as_str()) => {
                    self.say("ROLLBACK TO step").await?;
                }
                Err(error) => return Err(error),
            }
        }
        self.say("COMMIT").await.map(|_| made)
    }

    /// False if it has skipped the purse.
    async fn deposit(&mut self, purse: i64, mark: i64) -> Result<bool> {
        let (own, marked) = (format!("WHERE purse = {purse}"), format!("marked({purse}, {mark})"));
        let statement = match self.up_to(5) {
            0 => format!("UPDATE purses SET coins = coins + 1, note = {marked} {own}"),
            1 => format!("UPDATE purses SET coins = coins + 1 {own} AND {marked} <> 0 RETURNING {marked}"),
            2 => format!(
                "INSERT INTO slips VALUES ({mark}); UPDATE slips SET purse = {purse} WHERE mark = {mark}"
            ),
            3 => {
                self.connection.inbox.copy_data = vec![format!("{mark}\t{purse}\n").into()];
                "COPY slips FROM STDIN".into()
            }
            way => {
                let query = format!("SELECT coins FROM purses {own} FOR UPDATE");
                let read = match way {
                    4 => format!("{query} SKIP LOCKED"),
                    _ => format!("DECLARE own CURSOR FOR {query}; FETCH own; CLOSE own"),
                };
                let Some(coins) = self.number(&read).await? else { return Ok(false) };
                format!("UPDATE purses SET coins = {coins} + 1 {own}; SELECT {marked}")
            }
        };
        self.say(&statement).await.map(|_| true)
    }
}
