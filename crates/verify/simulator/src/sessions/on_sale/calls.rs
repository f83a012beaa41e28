//! Checkouts that are one call, and that run so often that they get head starts. A few then do something unforeseen.
//!
//! Each leaves a bill. The stall's counters and the tabs agree with the bills, and nobody is told an old count.

use super::Buyer;
use types::Result;

pub const SCHEMA: &str = "
    CREATE TABLE stalls (stall int PRIMARY KEY, stock int CHECK (stock >= 0), sold int, restocked int, sign bigint);
    CREATE TABLE tabs (tab int PRIMARY KEY, credit int CHECK (credit >= 0));
    CREATE TABLE stools (stool int PRIMARY KEY, turns int, bill bigint);
    CREATE TABLE bills (bill bigint PRIMARY KEY, amount int);
    INSERT INTO stalls VALUES (1, 60, 0, 0);
    INSERT INTO tabs SELECT n, 1000 FROM generate_series(100, 139) n;
    INSERT INTO stools SELECT n, 0 FROM generate_series(200, 299) n;
    CREATE FUNCTION serve(id bigint, guest int, place int, way int) RETURNS int LANGUAGE plpgsql AS $$
    DECLARE before int; due int := CASE way WHEN 1 THEN 400 ELSE 3 END;
    BEGIN
        UPDATE stools SET turns = turns + 1, bill = id WHERE stool = place;
        IF way = 2 THEN SELECT sold INTO before FROM stalls WHERE stall = 1; END IF;
        IF way = 3 THEN UPDATE stalls SET sign = id WHERE stall = 1; END IF;
        UPDATE tabs SET credit = credit - due WHERE tab = guest;
        INSERT INTO bills VALUES (id, due);
        UPDATE stalls SET stock = stock - 1, sold = sold + 1 WHERE stall = 1;
        RETURN before;
    END $$;";

const CALL: &str = "SELECT coalesce(serve($1, $2, $3, $4), -1)";

const AUDITS: &[&str] = &[
    "SELECT 'stall', * FROM stalls WHERE stock < 0 OR stock + sold <> 60 + restocked OR sold <> (SELECT count(*) FROM bills)",
    "SELECT 'tabs' FROM tabs HAVING min(credit) < 0 OR sum(credit) + (SELECT coalesce(sum(amount), 0) FROM bills) <> 40000",
    "SELECT 'stools' FROM stools HAVING sum(turns) <> (SELECT count(*) FROM bills)",
];

impl Buyer {
    pub(super) async fn call_for_service(&mut self) -> Result<()> {
        for _ in 0..self.up_to(30) {
            let way = if self.client.percent(12) { 1 + self.up_to(2) } else { 0 };
            let (values, told) = (
                [1000 + self.up_to(1 << 60), 100 + self.up_to(39), 200 + self.up_to(99), way],
                self.sale.served.get(),
            );
            let answer = match self.connection.execute_prepared(CALL, &values).await {
                Err(error) if error.code == "23514" => break,
                answer => answer?,
            };
            let sold: i64 = answer[0].parse().expect("it is a number");
            assert!(way != 2 || sold >= told, "wrong read: {sold} are sold, after {told} have been told so");
            self.sale.served.update(|count| count + 1);
        }
        let restock = "UPDATE stalls SET stock = stock + 40, restocked = restocked + 40 WHERE stall = 1";
        if self.number("SELECT stock FROM stalls WHERE stall = 1").await? < Some(5) {
            self.say(restock).await?;
        }
        self.audit(self.client.dice().pick(AUDITS)).await
    }
}
