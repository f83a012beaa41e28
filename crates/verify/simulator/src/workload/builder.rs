//! A client that replaces parts of the truncated tables with sorted files, while others write, empty and scan them.
//!
//! Invariant: it leaves no attachment until that is safe, so no key stays lost.

use super::Client;
use super::stories::{TRUNCATED_TABLES, guard_of_truncated, meeting_place, truncated_buckets};
use protocol::{Attachment, Key, KeyRange, TableId};
use transaction::{FileSender, Isolation, Result};

impl Client {
    /// Works until the stage closes.
    pub async fn build_files(self) {
        let stage = &self.stage;
        while !stage.closing.get() {
            let table = TableId(self.dice().between(TRUNCATED_TABLES));
            let bucket = self.dice().pick(&truncated_buckets());
            let start = self.dice().between(0..=12);
            let ids = start..self.dice().between(start + 1..=24);
            let [start, end] = [ids.start, ids.end].map(|id| Key::new(bucket, table, &[id]));
            let keys = KeyRange { start, end };
            while self.attach(&keys, ids.clone()).await != Ok(true) {
                stage.count("attachments_repeated_total");
                let pause = self.dice().millis(5..=100);
                self.database.sleep(pause).await;
            }
            stage.count("safe_attachments_total");
            let leisure = self.dice().millis(20..=400);
            self.rest(leisure).await;
        }
    }

    /// Returns whether the rows are safe.
    async fn attach(&self, keys: &KeyRange, ids: impl Iterator<Item = u8>) -> Result<bool> {
        let (bucket, table) = (keys.start.bucket(), keys.start.table().expect("they are a table's"));
        let row = |id| (Key::new(bucket, table, &[id]), self.row(0, 0).expect("it is a row"));
        let rows = Vec::from_iter(ids.filter(|_| self.percent(60)).map(row));
        let mut attachment = Attachment { keys: keys.clone(), file: None };
        if !rows.is_empty() {
            let packed = storage::memory::pack_file(&mut rows.into_iter()).expect("memory does not fail");
            attachment = FileSender::new(&self.database).send(keys, &packed).await?;
        }
        self.dawdle().await;
        let transaction = self.database.begin(Isolation::Snapshot);
        transaction.snapshot().await?;
        for key in [meeting_place(bucket, table), guard_of_truncated(bucket, table)] {
            transaction.put(key, self.row(0, 0).expect("it is a row"))?;
        }
        transaction.delete(attachment.key())?;
        let epoch = transaction.commit().await?.expect("it has written");
        self.note(format_args!("attaches {attachment:?} at {epoch}"));
        self.database.is_attached_safely(keys, epoch).await
    }
}
