//! Transactions whose first statement names a row that a later one reads, so that it is fetched early from the cold tier.
//!
//! Often that row has only just been written, and nobody may be told what it was before.

use super::Buyer;
use types::Result;

pub const SCHEMA: &str = "
    CREATE TABLE booths (booth int PRIMARY KEY, voucher bigint);
    CREATE TABLE vouchers (voucher bigint PRIMARY KEY, uses int NOT NULL);
    CREATE TABLE receipts (receipt bigint PRIMARY KEY);
    INSERT INTO booths SELECT n FROM generate_series(100, 139) n;";

impl Buyer {
    pub(super) async fn redeem_vouchers(&mut self) -> Result<()> {
        let mut voucher = 0;
        for turn in 0..self.up_to(100) {
            if turn == 0 || !self.client.percent(10) {
                voucher = 1000 + self.up_to(999);
            }
            let (booth, told) =
                (100 + self.up_to(39), self.sale.vouchers.borrow().get(&voucher).copied().unwrap_or(0));
            self.connection.execute_prepared("BEGIN", &[]).await?;
            self.connection
                .execute_prepared("UPDATE booths SET voucher = $1 WHERE booth = $2", &[voucher, booth])
                .await?;
            let found = self
                .connection
                .execute_prepared("SELECT uses FROM vouchers WHERE voucher = $1", &[voucher])
                .await?;
            let uses: i64 = found.first().map_or(0, |uses| uses.parse().expect("it is a number"));
            assert!(
                uses >= told,
                "wrong read: voucher {voucher} has {uses} uses, after somebody was told of {told}"
            );
            let write = match uses {
                0 => "INSERT INTO vouchers VALUES ($1, $2)",
                _ => "UPDATE vouchers SET uses = $2 WHERE voucher = $1",
            };
            self.connection.execute_prepared(write, &[voucher, uses + 1]).await?;
            // Without a key that cannot be foreseen, the transaction gets a head start.
            if !self.client.gateway.is_multiple_of(4) {
                let receipt = self.up_to(1 << 60);
                self.connection.execute_prepared("INSERT INTO receipts VALUES ($1)", &[receipt]).await?;
            }
            self.connection.execute_prepared("COMMIT", &[]).await?;
            let mut shown = self.sale.vouchers.borrow_mut();
            let known = shown.entry(voucher).or_default();
            assert!(*known != uses + 1, "lost update: voucher {voucher} has had its use {known} twice");
            *known = (*known).max(uses + 1);
        }
        Ok(())
    }
}
