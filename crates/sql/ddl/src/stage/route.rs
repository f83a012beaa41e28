//! Chooses how staged rows reach storage.
//!
//! Invariant: the row log has each new row in a form that its readers take for new. That is a block of a spool, or a batch
//! that is committed before the stage is [settled](Stage::settle).

use protocol::ClusterVersion;

use super::Stage;

/// A load has at least 256 files, and each store's stream waits while it takes some in. So a spool that ends with
/// less than this many times the least for files is committed as rows after all…
const BUFFERS_WORTH_FILES: usize = 6;
/// …for which each row counts this much more.
const BYTES_OF_A_ROWS_WORK: usize = 256;

/// When a stage asks.
#[derive(Clone, Copy, PartialEq)]
pub enum Moment {
    /// Its first rows are about to leave the buffer.
    Beginning,
    Midway,
    /// The buffer is empty, and no more rows will come.
    End,
}

pub enum Route {
    /// The buffer's rows are sorted on the gateway's disk.
    Spool,
    /// The spool's rows are attached as files. Any later ones are committed in batches.
    Files,
    /// All are committed in batches.
    Batches,
}

impl Stage<'_> {
    pub(super) fn route(&self, moment: Moment) -> Route {
        let (services, sizes) = (&self.context.services, &self.context.services.bulk);
        let fit_in_blocks = self.buffer.longest_bytes <= sizes.stride.batch_bytes;
        let Some(spool) = &self.spool else {
            // A file replaces all rows among its keys, so none follows a batch. And full disks refuse files.
            let takes_files = moment == Moment::Beginning
                && !self.frees_room
                && services.database.cluster_version() >= ClusterVersion::V10
                && services.host.file_packer().is_some();
            let is_worth_it = self.buffer.bytes() >= sizes.least_bytes_for_files && fit_in_blocks;
            return if takes_files && is_worth_it { Route::Spool } else { Route::Batches };
        };
        let is_small = || {
            spool.bytes() + self.rows as usize * BYTES_OF_A_ROWS_WORK
                < sizes.least_bytes_for_files.saturating_mul(BUFFERS_WORTH_FILES)
        };
        match moment {
            Moment::End if is_small() && !self.is_settled => Route::Batches,
            Moment::End => Route::Files,
            _ if spool.is_full() || !fit_in_blocks => Route::Files,
            _ => Route::Spool,
        }
    }
}
