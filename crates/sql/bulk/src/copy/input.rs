//! The data of a COPY FROM, which a client sends only once.

use bytes::Bytes;
use context::client::Client;

/// A COPY that has read more than this cannot be run again.
const MOST_KEPT_BYTES: usize = 16 << 20;
/// Nor can one whose data would take more than one part in so many of the memory that it has left.
const KEPT_SHARE_OF_MEMORY: usize = 8;

#[derive(Default)]
pub struct Input {
    has_begun: bool,
    has_ended: bool,
    /// All that has come so far, if that is kept for another run.
    kept: Option<Vec<Bytes>>,
    kept_bytes: usize,
    /// How many of those pieces the present run has had.
    given: usize,
}

impl Input {
    pub fn can_be_read_again(&self) -> bool {
        self.kept.is_some()
    }

    /// Begins a run. The first asks the client for its data, and says whether that is `worth_keeping`.
    pub(super) fn begin(
        &mut self,
        client: &mut dyn Client,
        columns: usize,
        is_binary: bool,
        worth_keeping: bool,
    ) {
        self.given = 0;
        if !std::mem::replace(&mut self.has_begun, true) {
            self.kept = worth_keeping.then(Vec::new);
            client.begin_copy_in(columns, is_binary);
        }
    }

    /// `None` at the end.
    pub(super) async fn next(&mut self, client: &mut dyn Client) -> types::Result<Option<Bytes>> {
        let again = self.kept.as_ref().and_then(|kept| kept.get(self.given)).cloned();
        self.given += 1;
        if again.is_some() || self.has_ended {
            return Ok(again);
        }
        let data = client.read_copy_data().await.inspect_err(|_| self.kept = None)?;
        self.has_ended = data.is_none();
        if let (Some(kept), Some(data)) = (&mut self.kept, &data) {
            self.kept_bytes += data.len() + size_of::<Bytes>();
            match self.kept_bytes <= MOST_KEPT_BYTES.min(governor::memory_left() / KEPT_SHARE_OF_MEMORY) {
                // The piece itself would keep all of the connection's buffer alive.
                true => kept.push(Bytes::copy_from_slice(data)),
                false => self.kept = None,
            }
        }
        Ok(data)
    }
}
