//! The data of a COPY FROM, which a client sends only once.

use std::sync::Arc;

use bytes::Bytes;
use context::Context;
use context::client::Client;
use context::temporary::TemporaryFile;

/// Data that is kept moves to a temporary file whenever there is more than this in memory…
const MOST_BYTES_IN_MEMORY: usize = 16 << 20;
/// …or more than one part in so many of the memory that the statement has left.
const SHARE_OF_MEMORY: usize = 8;
/// The file is read in pieces of this size.
const PIECE_BYTES: u64 = protocol::limits::FULL_BUFFER_BYTES as u64;

#[derive(Default)]
pub struct Input {
    has_begun: bool,
    has_ended: bool,
    /// All that has come so far, if that is kept for another run.
    kept: Option<Kept>,
}

/// The older data is in the file, and the newer in the pieces.
#[derive(Default)]
struct Kept {
    file: Option<Arc<dyn TemporaryFile>>,
    file_bytes: u64,
    pieces: Vec<Bytes>,
    memory_bytes: usize,
    /// How much of each the present run has had.
    given_file_bytes: u64,
    given_pieces: usize,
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
        if let Some(kept) = &mut self.kept {
            (kept.given_file_bytes, kept.given_pieces) = (0, 0);
        }
        if !std::mem::replace(&mut self.has_begun, true) {
            self.kept = worth_keeping.then(Kept::default);
            client.begin_copy_in(columns, is_binary);
        }
    }

    /// `None` at the end.
    pub(super) async fn next(
        &mut self,
        context: &Context,
        client: &mut dyn Client,
    ) -> types::Result<Option<Bytes>> {
        let again = self.kept.as_mut().map_or(Ok(None), Kept::next)?;
        if again.is_some() || self.has_ended {
            return Ok(again);
        }
        let data = context.await_client(client.read_copy_data()).await.inspect_err(|_| self.kept = None)?;
        self.has_ended = data.is_none();
        if let Some(data) = &data {
            self.kept = self.kept.take().and_then(|kept| kept.with(data, context));
        }
        Ok(data)
    }
}

impl Kept {
    /// `None` once the present run has had it all.
    fn next(&mut self) -> types::Result<Option<Bytes>> {
        let start = self.given_file_bytes;
        let Some(file) = self.file.as_ref().filter(|_| start < self.file_bytes).cloned() else {
            return Ok(self.pieces.get(self.given_pieces).cloned().inspect(|_| self.given_pieces += 1));
        };
        self.given_file_bytes = self.file_bytes.min(start + PIECE_BYTES);
        let mut piece = vec![0; (self.given_file_bytes - start) as usize];
        let read = governor::offload(0, move || file.read_at(start, &mut piece).map(|()| piece));
        read.map(|piece| Some(piece.into())).map_err(|error| {
            types::Error::new(types::code::IO_ERROR, format!("could not use a temporary file: {error}"))
        })
    }

    /// Adds what the present run is about to get. `None` if there is no room. Most runs are the last, so that is no error.
    fn with(mut self, data: &Bytes, context: &Context) -> Option<Kept> {
        self.memory_bytes += data.len() + size_of::<Bytes>();
        if self.memory_bytes <= MOST_BYTES_IN_MEMORY.min(governor::memory_left() / SHARE_OF_MEMORY) {
            // The piece itself would keep all of the connection's buffer alive.
            self.pieces.push(Bytes::copy_from_slice(data));
            self.given_pieces += 1;
            return Some(self);
        }
        let Kept { file, file_bytes, mut pieces, .. } = self;
        pieces.push(data.clone());
        let file_bytes = file_bytes + pieces.iter().map(|piece| piece.len() as u64).sum::<u64>();
        if file_bytes > context.settings().temporary_file_bytes {
            return None;
        }
        let file = file.or_else(|| context.services.host.temporary_file().ok())?;
        let file = governor::offload(0, move || append(&*file, &pieces).map(|()| file)).ok()?;
        Some(Kept { file: Some(file), file_bytes, given_file_bytes: file_bytes, ..Kept::default() })
    }
}

/// A piece may be a single short row, so several share a write.
fn append(file: &dyn TemporaryFile, pieces: &[Bytes]) -> std::io::Result<()> {
    let mut block = Vec::new();
    for part in pieces.iter().flat_map(|piece| piece.chunks(PIECE_BYTES as usize)) {
        block.extend_from_slice(part);
        if block.len() >= PIECE_BYTES as usize {
            file.append(&block)?;
            block.clear();
        }
    }
    file.append(&block)
}
