//! Joins that read their right input for each left row.

use context::failure::Outcome;
use planner::plan::{Join, JoinKind, Node, Plan};

use super::contest::favoured_access;
use super::reader::{fetch, fetch_put_off};
use crate::Execution;

/// A lookup join starts with few left rows, in case a LIMIT is soon met, and doubles up to this.
const MOST_LOOKUPS: usize = 2048;

impl Execution<'_> {
    /// Deals with a matching pair. Returns whether further matches of this left row matter.
    pub(super) async fn matched(&self, kind: JoinKind) -> bool {
        if kind != JoinKind::Anti {
            self.emit().await;
        }
        !matches!(kind, JoinKind::Semi | JoinKind::Anti)
    }

    pub(super) async fn unmatched(&self, kind: JoinKind, right: &Plan) {
        if matches!(kind, JoinKind::Left | JoinKind::Full | JoinKind::Anti) {
            self.clear(&right.live);
            self.emit().await;
        }
    }

    /// The optimizer has pushed the whole condition into the right input.
    pub(crate) async fn loop_join(&self, join: &Join, inputs: &[Plan]) -> Outcome<()> {
        let mut left = self.open(&inputs[0]);
        while left.next().await? {
            let (mut right, mut any, mut more) = (self.open(&inputs[1]), false, true);
            while more && right.next().await? {
                (any, more) = (true, self.matched(join.kind).await);
            }
            if !any {
                self.unmatched(join.kind, &inputs[1]).await;
            }
        }
        Ok(())
    }

    pub(crate) async fn lookup_join(&self, join: &Join, inputs: &[Plan]) -> Outcome<()> {
        let Node::Scan(scan) = &inputs[1].node else { unreachable!("a lookup is of a scan") };
        let (mut left, mut rows) = (self.open(&inputs[0]), self.spool(&inputs[0].live));
        let most = if self.locks_as_asked(&inputs[0]) {
            1
        } else {
            MOST_LOOKUPS.min(self.context.services.bulk.batch_rows)
        };
        let (mut batch, mut piece) = (most.min(32), None);
        loop {
            let mut readers = Vec::new();
            let (mut ranges, mut rivals) = (0, scan.rivals.as_deref());
            let access = if rivals.is_some() { favoured_access(scan) } else { &scan.access };
            while ranges < batch && left.next().await? {
                rows.push()?;
                let mut reader = self.reader_through(scan, access, batch).await?;
                self.measure(scan, |measures| measures.loops += 1);
                reader.piece = piece.unwrap_or(reader.piece);
                ranges += reader.lookups().max(1);
                readers.push(reader);
            }
            if readers.is_empty() {
                return Ok(());
            }
            fetch(self.transaction, &mut readers).await?;
            piece = Some(readers[0].piece);
            let mut readers = readers.into_iter();
            // The last row restored is the last that the left input gave, as that input expects.
            for place in 0..readers.len() {
                if readers.as_slice()[0].has_put_off() {
                    Box::pin(fetch_put_off(self.transaction, readers.as_mut_slice())).await?;
                }
                let mut reader = readers.next().expect("each left row has a reader");
                rows.restore(place);
                // A key that leads to many rows puts its index in doubt, until that has won a contest.
                let has_many = reader.waiting().len() > 4;
                if let Some(paths) = rivals.filter(|it| reader.lookups() > 0 || has_many && it.count_run()) {
                    reader = Box::pin(self.contest(scan, paths)).await?;
                    let winner = &paths.paths[paths.favourite.get()];
                    rivals
                        .take_if(|_| winner.asks_every_bucket(scan) || winner.parts[0].index == access.index);
                }
                let (mut any, mut more) = (false, true);
                while more && self.next_match(scan, &mut reader).await? {
                    (any, more) = (true, self.matched(join.kind).await);
                }
                if !any {
                    self.unmatched(join.kind, &inputs[1]).await;
                }
            }
            rows.clear();
            batch = (batch * 4).min(most);
        }
    }
}
