//! Parties that arrive at once, and whose whole transactions share their turns at a hot row.
//!
//! Each pass gets the next number of its door, and then a serial id. The numbers have no gaps, the ids are in the same order,
//! and every guest has exactly the pass that it was told of.

use super::{Buyer, Connection};
use futures_util::future::join_all;
use types::Result;

pub const SCHEMA: &str = "
    CREATE TABLE doors (door int PRIMARY KEY, admitted int NOT NULL);
    CREATE TABLE purses (purse int PRIMARY KEY, spent int NOT NULL);
    CREATE TABLE passes (guest bigint PRIMARY KEY CHECK (guest % 17 <> 0), door int, number int);
    CREATE TABLE stamps (stamp bigserial PRIMARY KEY, guest bigint);
    CREATE TABLE badges (badge bigserial PRIMARY KEY, guest bigint);
    INSERT INTO doors VALUES (0, 0), (1, 0);
    INSERT INTO purses SELECT n, 0 FROM generate_series(100, 119) n;
    CREATE FUNCTION admit(who bigint, way int, payer int) RETURNS int LANGUAGE plpgsql AS $$
    DECLARE turn int;
    BEGIN
        UPDATE doors SET admitted = admitted + 1 WHERE door = way RETURNING admitted INTO turn;
        INSERT INTO stamps (guest) VALUES (who);
        INSERT INTO badges (guest) VALUES (who);
        IF who % 11 = 0 THEN PERFORM FROM purses WHERE purse = payer FOR UPDATE; END IF;
        INSERT INTO passes VALUES (who, way, turn);
        UPDATE purses SET spent = spent + 1 WHERE purse = payer;
        RETURN turn;
    END $$;";

const AUDITS: &[&str] = &[
    "SELECT 'order', * FROM (SELECT number, row_number() OVER (PARTITION BY door ORDER BY stamp) AS by_stamp,
            row_number() OVER (PARTITION BY door ORDER BY badge) AS by_badge
        FROM passes FULL JOIN stamps USING (guest) FULL JOIN badges USING (guest)) p
        WHERE number IS DISTINCT FROM by_stamp OR by_stamp <> by_badge",
    "SELECT 'counts' FROM passes HAVING count(*) <> (SELECT sum(admitted) FROM doors) OR count(*) <> (SELECT sum(spent) FROM purses)",
];

impl Buyer {
    pub(super) async fn arrive_in_a_party(&mut self) -> Result<()> {
        let member = async |_| {
            let (mut connection, mut told) = (Connection::open(self.engine.clone()), Vec::new());
            for _ in 0..=self.up_to(3) {
                let values = [1000 + self.up_to(1 << 60), self.up_to(4) / 4, 100 + self.up_to(19)];
                told.push((values[0], ask_for_pass(&mut connection, values, self.client.percent(50)).await));
            }
            told
        };
        let (mut guests, mut expected) = (vec![String::from("0")], Vec::new());
        for (guest, answer) in join_all((0..=self.up_to(7)).map(member)).await.into_iter().flatten() {
            match answer {
                Ok(number) => expected.push(format!("{guest} {number}")),
                Err(error) if error.code == "40003" => continue,
                Err(error) => assert!(
                    ["40001", "40P01"].contains(&error.code.as_str())
                        || error.code == "23514" && guest % 17 == 0,
                    "wrong error: {error:?}"
                ),
            }
            guests.push(guest.to_string());
        }
        let query =
            format!("SELECT guest || ' ' || number FROM passes WHERE guest IN ({})", guests.join(", "));
        let mut found = self.say(&query).await?;
        [&mut found, &mut expected].into_iter().for_each(|passes| passes.sort());
        assert!(found == expected, "broken books: a party was told of {expected:?}, and has {found:?}");
        self.audit(self.client.dice().pick(AUDITS)).await
    }
}

/// Returns its number.
async fn ask_for_pass(connection: &mut Connection, values: [i64; 3], is_call: bool) -> Result<String> {
    let [guest, door, purse] = values;
    let rows = match is_call {
        true => connection.execute_prepared("SELECT admit($1, $2, $3)", &values).await?,
        false => {
            let steps: [(&str, &[i64]); 5] = [
                ("UPDATE doors SET admitted = admitted + 1 WHERE door = $1", &[door]),
                ("INSERT INTO stamps (guest) VALUES ($1)", &[guest]),
                ("INSERT INTO badges (guest) VALUES ($1)", &[guest]),
                (
                    "INSERT INTO passes SELECT $1, door, admitted FROM doors WHERE door = $2 RETURNING number",
                    &[guest, door],
                ),
                ("UPDATE purses SET spent = spent + 1 WHERE purse = $1", &[purse]),
            ];
            connection.whole_pipeline(&steps).await?
        }
    };
    Ok(rows.last().expect("a pass has a number").clone())
}
