//! Joins that read their right input for each left row.

use context::failure::Outcome;
use planner::plan::{Join, JoinKind, Node, Plan};
use smallvec::{SmallVec, smallvec};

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

    /// The right input is a scan, or a partitioned table with a scan for each leaf.
    pub(crate) async fn lookup_join(&self, join: &Join, inputs: &[Plan]) -> Outcome<()> {
        let right = &inputs[1];
        let family = if let Node::Partitions(node) = &right.node { Some(&**node) } else { None };
        family.inspect(|node| self.use_definitions(&node.layout));
        let mut tables =
            SmallVec::<[_; 1]>::from_iter(right.looked_up().map(|scan| (scan, scan.rivals.as_deref())));
        let (mut left, mut rows) = (self.open(&inputs[0]), self.spool(&inputs[0].live));
        let most = if self.locks_as_asked(&inputs[0]) {
            1
        } else {
            MOST_LOOKUPS.min(self.context.services.bulk.batch_rows)
        };
        let (mut batch, mut piece) = (most.min(32), None);
        loop {
            // For each reader, the places of its left row and of its table.
            let (mut readers, mut places, mut ranges) = (Vec::new(), Vec::new(), 0);
            let accesses = SmallVec::<[_; 1]>::from_iter(tables.iter_mut().map(|(scan, rivals)| {
                *rivals = scan.rivals.as_deref();
                favoured_access(scan)
            }));
            while ranges < batch && left.next().await? {
                let wanted: SmallVec<[usize; 1]> = match family {
                    Some(node) => Box::pin(self.prune(node)).await?.into(),
                    None => smallvec![0],
                };
                ranges += usize::from(wanted.is_empty());
                for table in wanted {
                    let mut reader = self.reader_through(tables[table].0, accesses[table], batch).await?;
                    self.measure(tables[table].0, |measures| measures.loops += 1);
                    reader.piece = piece.unwrap_or(reader.piece);
                    ranges += reader.lookups().max(1);
                    readers.push(reader);
                    places.push((rows.len(), table));
                }
                rows.push()?;
            }
            if rows.len() == 0 {
                return Ok(());
            }
            if !readers.is_empty() {
                fetch(self.transaction, &mut readers).await?;
                piece = Some(readers[0].piece);
            }
            let (mut readers, mut places) = (readers.into_iter(), places.into_iter().peekable());
            // The last row restored is the last that the left input gave, as that input expects.
            for place in 0..rows.len() {
                rows.restore(place);
                let (mut any, mut more) = (false, true);
                while let Some((_, table)) = places.next_if(|it| it.0 == place) {
                    if more && readers.as_slice()[0].has_put_off() {
                        Box::pin(fetch_put_off(self.transaction, readers.as_mut_slice())).await?;
                    }
                    let mut reader = readers.next().expect("each place has a reader");
                    let (scan, rivals) = &mut tables[table];
                    // A key that leads to many rows puts its index in doubt, until that has won a contest.
                    let has_many = reader.waiting().len() > 4;
                    if let Some(paths) =
                        rivals.filter(|it| more && (reader.lookups() > 0 || has_many && it.count_run()))
                    {
                        reader = Box::pin(self.contest(scan, paths)).await?;
                        let winner = &paths.paths[paths.favourite.get()];
                        rivals.take_if(|_| {
                            winner.asks_every_bucket(scan) || winner.parts[0].index == accesses[table].index
                        });
                    }
                    while more {
                        let next = self.next_match(scan, &mut reader);
                        let has_match = match family {
                            Some(node) => {
                                Box::pin(self.within_leaf(node, &node.family.leaves[table], next)).await?
                            }
                            None => next.await?,
                        };
                        if !has_match {
                            break;
                        }
                        (any, more) = (true, self.matched(join.kind).await);
                    }
                }
                if !any {
                    self.unmatched(join.kind, right).await;
                }
            }
            rows.clear();
            batch = (batch * 4).min(most);
        }
    }
}
