//! Two promoters share a table under row security, while its rows change hands and its policies change.

use super::Buyer;
use types::Result;

/// Promoter 1 only adds to a show's takings, and promoter -1 only subtracts. So their sign says who has written.
pub const SCHEMA: &str = "
    CREATE TABLE shows (show int PRIMARY KEY, promoter int, takings int CHECK (takings < 1000000), is_sealed bool);
    INSERT INTO shows SELECT n, n % 2 * 2 - 1, 0, n > 3 FROM generate_series(0, 5) n;
    CREATE VIEW open_shows WITH (security_barrier) AS SELECT * FROM shows WHERE show NOT IN (SELECT 4 UNION SELECT 5);
    CREATE ROLE promoters;
    GRANT ALL ON shows, open_shows TO promoters;
    ALTER TABLE shows ENABLE ROW LEVEL SECURITY;
    CREATE POLICY own ON shows USING (promoter = current_setting('app.promoter')::int);
    CREATE POLICY unsealed ON shows AS RESTRICTIVE USING (EXISTS (SELECT WHERE NOT is_sealed));";

const AUDIT: &str = "
    SELECT 'a stranger has written', show FROM shows WHERE show IN (0, 1, 2, 3, 4, 5, 6)
        AND (takings * promoter < 0 OR is_sealed AND takings <> 0 OR show = 6)";

impl Buyer {
    pub(super) async fn promote_shows(&mut self) -> Result<()> {
        let (promoter, show) = (self.up_to(1) * 2 - 1, self.up_to(5));
        match self.up_to(19) {
            0 => self.get_banned(promoter).await?,
            1..=5 => {
                self.say(&format!("UPDATE shows SET promoter = {promoter}, takings = 0 WHERE show = {show}"))
                    .await?;
            }
            6..=9 => self.overstep(promoter, show).await?,
            _ => self.tend_own_shows(promoter, show).await?,
        }
        self.audit(AUDIT).await
    }

    async fn begin_as(&mut self, role: &str, promoter: i64) -> Result<()> {
        self.begin().await?;
        self.say(&format!("SET LOCAL ROLE {role}; SET LOCAL app.promoter = {promoter}")).await.map(drop)
    }

    /// Each statement would reach hidden rows but for the policies. One that returns rows says of each whether it may be seen.
    async fn tend_own_shows(&mut self, promoter: i64, show: i64) -> Result<()> {
        let (is_visible, add) =
            (format!("(promoter = {promoter} AND NOT is_sealed)"), format!("takings = takings + {promoter}"));
        let statement = match self.up_to(7) {
            0 => format!("SELECT {is_visible} FROM shows"),
            1 => format!("SELECT {is_visible} FROM shows WHERE show = {show} FOR UPDATE"),
            // These two conditions fail at a hidden row.
            2 => format!("SELECT {is_visible} FROM shows WHERE 1 / {is_visible}::int = 1"),
            3 => "SELECT NOT is_sealed FROM open_shows WHERE 1 / (NOT is_sealed)::int = 1".into(),
            4 => format!("UPDATE shows SET {add} RETURNING {is_visible}"),
            5 => format!(
                "MERGE INTO shows USING (SELECT 1) one ON show = {show} WHEN MATCHED THEN UPDATE SET {add}"
            ),
            _ => format!("UPDATE shows SET {add} WHERE show = {show}"),
        };
        self.begin_as("promoters", promoter).await?;
        let rows = self.say(&statement).await?;
        assert!(rows.iter().all(|row| row == "t"), "a hidden row shows: {statement} gave {rows:?}");
        self.say("COMMIT").await.map(drop)
    }

    /// Each statement must fail without showing a value, or find no row.
    async fn overstep(&mut self, promoter: i64, show: i64) -> Result<()> {
        let statement = match self.up_to(3) {
            0 => format!("INSERT INTO shows VALUES (6, {}, 0, false)", -promoter),
            1 => format!("UPDATE shows SET promoter = {} WHERE show = {show}", -promoter),
            2 => format!("UPDATE shows SET takings = 1000000 WHERE show = {show}"),
            _ => format!(
                "INSERT INTO shows VALUES (4, {promoter}, 0, false)
                    ON CONFLICT (show) DO UPDATE SET promoter = {promoter}, is_sealed = false"
            ),
        };
        self.begin_as("promoters", promoter).await?;
        match self.say(&format!("{statement} RETURNING 1")).await {
            Err(error) if ["42501", "23514"].contains(&error.code.as_str()) => {
                assert!(error.detail.is_none(), "a hidden row shows: {error:?}")
            }
            written => assert!(written?.is_empty(), "a policy is broken: {statement}"),
        }
        self.say("ROLLBACK").await.map(drop)
    }

    /// A policy that hides everything from a role is created while that role has a transaction open.
    async fn get_banned(&mut self, promoter: i64) -> Result<()> {
        let (role, query) = (format!("promoter_{}", self.up_to(i64::MAX)), "SELECT show FROM shows");
        self.say(&format!("CREATE ROLE {role} IN ROLE promoters")).await?;
        self.begin_as(&role, promoter).await?;
        self.say(query).await?;
        let ban = format!("CREATE POLICY {role} ON shows AS RESTRICTIVE TO {role} USING (false)");
        self.rival().say(&ban).await?;
        self.client.stage.count("statements_after_a_new_policy_total");
        let rows = self.say(query).await?;
        assert!(rows.is_empty(), "a hidden row shows: {role} was shown {rows:?} after its ban");
        self.say("COMMIT").await.map(drop)
    }
}
