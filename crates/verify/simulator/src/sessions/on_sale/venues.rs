//! Exclusion constraints, deferred constraints and triggers, and rows that move between partitions.

use super::Buyer;
use types::Result;

pub const SCHEMA: &str = "
    CREATE TABLE tours (tour int, year int, PRIMARY KEY (tour, year)) PARTITION BY LIST (year);
    CREATE TABLE first_tours PARTITION OF tours FOR VALUES IN (0);
    CREATE TABLE later_tours PARTITION OF tours DEFAULT;
    INSERT INTO tours VALUES (0, 0), (1, 1);
    CREATE EXTENSION btree_gist;
    CREATE TABLE bookings (venue int, nights int4range, EXCLUDE USING gist (nights WITH &&, venue WITH =));
    CREATE TABLE boxes (patron int PRIMARY KEY, box int UNIQUE DEFERRABLE INITIALLY DEFERRED, owes int);
    INSERT INTO boxes VALUES (0, 0, 0), (1, 1, 0), (2, 2, 0);
    CREATE FUNCTION settled() RETURNS trigger LANGUAGE plpgsql AS
        'BEGIN IF (SELECT owes FROM boxes WHERE patron = NEW.patron) > 0 THEN RAISE check_violation; END IF; RETURN NULL; END';
    CREATE CONSTRAINT TRIGGER settled AFTER UPDATE OF owes ON boxes INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION settled();";

const AUDIT: &str = "
    SELECT 'a double booking', venue FROM bookings, generate_series(lower(nights), upper(nights) - 1) night
        WHERE venue IN (0, 1) GROUP BY venue, night HAVING count(*) > 1
    UNION ALL SELECT 'a shared box', box FROM boxes WHERE patron IN (0, 1, 2) GROUP BY box HAVING count(*) > 1
    UNION ALL SELECT 'a debt', patron FROM boxes WHERE patron IN (0, 1, 2) AND owes > 0
    UNION ALL SELECT 'a tour lost or doubled', count(*) FROM tours WHERE tour IN (0, 1) HAVING count(*) <> 2";

impl Buyer {
    pub(super) async fn tend_venues(&mut self) -> Result<()> {
        let (venue, night, patron) = (self.up_to(1), self.up_to(8), self.up_to(2));
        let set = |assignment: String| format!("UPDATE boxes SET {assignment} WHERE patron = {patron}");
        let write = match self.up_to(7) {
            0..=2 => format!("INSERT INTO bookings VALUES ({venue}, '[{night},{}]')", night + self.up_to(4)),
            3 => format!("DELETE FROM bookings WHERE venue = {venue}"),
            4 | 5 => set(format!("box = {}", self.up_to(3))),
            6 => format!("{}; {}", set("owes = 1".into()), set(format!("owes = {}", self.up_to(1)))),
            _ => format!("UPDATE tours SET year = 1 - year WHERE tour = {venue}"),
        };
        self.begin().await?;
        let end = match self.say(&write).await {
            Err(error) if error.code == "23P01" => "ROLLBACK",
            written => written.map(|_| "COMMIT")?,
        };
        self.say(end).await?;
        self.audit(AUDIT).await
    }
}
