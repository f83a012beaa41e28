//! A client that follows the row log through a slot, and holds every batch to the oracle's order.
//!
//! It pauses, and starts again from its slot with a new reader, as a consumer does after a crash.

use crate::dice::Dice;
use crate::workload::Stage;
use bytes::Bytes;
use protocol::KeyRange;
use protocol::message::row_log::Tables;
use std::rc::Rc;
use transaction::{Database, Error, LogQuery, Result};

const SLOT: &str = "follower";

/// Returns when the clients finish, having dropped its slot.
pub async fn follow(database: Database, stage: Rc<Stage>, is_log_small: bool, mut dice: Dice) {
    while !stage.closing.get() {
        if follow_awhile(&database, &stage, &mut dice).await == Err(Error::HistoryLost) {
            assert!(is_log_small, "history lost: the row log is gone, and no bound explains it");
            stage.count("row_log_losses_total");
            _ = database.drop_slot(SLOT).await;
        }
        database.sleep(dice.millis(1..=300)).await;
    }
    while database.drop_slot(SLOT).await.is_err() {
        database.sleep(dice.millis(1..=100)).await;
    }
}

async fn follow_awhile(database: &Database, stage: &Stage, dice: &mut Dice) -> Result<()> {
    database.create_slot(SLOT, Bytes::new()).await?;
    let Some(slot) = database.slots().await?.remove(SLOT) else { return Ok(()) };
    let mut reader = database.read_log(LogQuery { keys: KeyRange::all(), tables: Tables::All }, slot.after);
    while !stage.closing.get() && dice.percent(97) {
        let present = database.begin_internal().snapshot().await?;
        while reader.position() < present {
            let after = reader.position();
            let batch = reader.next(present).await?;
            stage.oracle.borrow().check_row_log(after, &batch);
            batch.epochs.iter().for_each(|_| stage.count("row_log_epochs_checked_total"));
        }
        if dice.percent(20) {
            database.advance_slot(SLOT, reader.position(), Bytes::new()).await?;
        }
        database.sleep(std::time::Duration::from_millis(dice.spread(5..=1_000))).await;
    }
    Ok(())
}
