//! Copies the tables at one snapshot, in pieces of a few thousand pages at most, several at once.
//!
//! Each piece is a transaction. But all pieces of a table of middling size go in one, whose rows the target sorts into files.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::time::Instant;

use anyhow::{Context, Result};
use client::Connection;
use futures_util::future::try_join_all;

use crate::source::Table;
use crate::state::State;
use crate::target::{Columns, with_ending};
use crate::{Arguments, PROGRESS_EVERY, RETRY_PAUSE, sql, state};

/// A piece that keeps failing for a reason that should pass is left to the import's own timeout.
const MOST_TRIES: u32 = 5;
/// The target would take a smaller table as ordinary writes anyway. A larger one is worth many gateways, and too much to begin again.
const WHOLE_TABLE_BYTES: Range<u64> = 256 << 20..32 << 30;
const UNIQUE_VIOLATION: &str = "23505";

/// Some pages of a table or of one of its partitions.
pub struct Piece<'a> {
    pub table: &'a Table,
    part: &'a str,
    pages: Range<u64>,
}

impl Piece<'_> {
    /// Hands `each` the piece's rows, as the lines of a COPY.
    pub async fn read(&self, source: &mut Connection, columns: &str, each: impl FnMut(&[u8])) -> Result<u64> {
        let Piece { part, pages: Range { start, end }, .. } = self;
        let rows =
            format!("SELECT {columns} FROM ONLY {part} WHERE ctid >= '({start},0)' AND ctid < '({end},0)'");
        source
            .copy_out(&format!("COPY ({rows}) TO STDOUT"), each)
            .await
            .with_context(|| format!("reading {part}"))
    }
}

/// The sizes of `tables` must have been taken after the snapshot.
pub fn pieces<'a>(tables: &[&'a Table], state: &State) -> Vec<Piece<'a>> {
    let mut pieces = Vec::new();
    for &table in tables {
        let step = state.tables[&table.name].piece_pages;
        for (part, pages) in &table.parts {
            pieces.extend((0..*pages).step_by(step as usize).map(|first| Piece {
                table,
                part,
                pages: first..first + step,
            }));
        }
    }
    pieces
}

/// Hands out pieces to several workers, and says now and then how far they have got.
pub struct Queue<'a> {
    verb: &'static str,
    pieces: RefCell<std::vec::IntoIter<Piece<'a>>>,
    total: usize,
    bytes: Cell<usize>,
    began: Instant,
    shown: Cell<Instant>,
}

impl<'a> Queue<'a> {
    /// `total` also counts the pieces that were done earlier.
    pub fn new(verb: &'static str, pieces: Vec<Piece<'a>>, total: usize) -> Queue<'a> {
        let now = Instant::now();
        Queue {
            verb,
            pieces: RefCell::new(pieces.into_iter()),
            total,
            bytes: Cell::new(0),
            began: now,
            shown: now.into(),
        }
    }

    pub fn take(&self) -> Option<Piece<'a>> {
        self.pieces.borrow_mut().next()
    }

    /// Those of `table` that come next.
    fn take_rest_of(&self, table: &Table) -> Vec<Piece<'a>> {
        let mut pieces = self.pieces.borrow_mut();
        let count = pieces.as_slice().iter().take_while(|piece| piece.table.name == table.name).count();
        pieces.by_ref().take(count).collect()
    }

    pub fn count(&self, bytes: usize) {
        self.bytes.update(|sum| sum + bytes);
        if self.shown.get().elapsed() >= PROGRESS_EVERY {
            self.shown.set(Instant::now());
            let (done, megabytes) = (self.total - self.pieces.borrow().len(), self.bytes.get() as f64 / 1e6);
            let (percent, rate) = (100 * done / self.total, megabytes / self.began.elapsed().as_secs_f64());
            eprintln!("{}: {percent}%, piece {done} of {}, {rate:.1} MB/s", self.verb, self.total);
        }
    }
}

/// Copies the pieces that the target does not have yet.
pub async fn copy(
    arguments: &Arguments,
    target: &mut Connection,
    snapshot: &str,
    mut pieces: Vec<Piece<'_>>,
) -> Result<()> {
    let (copied, total) = (state::copied_pieces(target).await?, pieces.len());
    pieces.retain(|piece| !copied.contains(&(piece.part.into(), piece.pages.start)));
    eprintln!("Copying {} of {total} pieces.", pieces.len());
    let workers = pieces.len().min(arguments.jobs.into());
    let queue = &Queue::new("Copying", pieces, total);
    let work = async |turn| {
        let (mut source, mut target) =
            (arguments.connect_to_source().await?, arguments.connect_to_target(turn).await?);
        sql::read_at(&mut source, snapshot).await?;
        let mut lines = Vec::new();
        while let Some(first) = queue.take() {
            let (table, is_begun) = (first.table, copied.iter().any(|(part, _)| part == first.part));
            let mut pieces = vec![first];
            if table.parts.len() == 1 && !is_begun && WHOLE_TABLE_BYTES.contains(&table.bytes) {
                pieces.extend(queue.take_rest_of(table));
                let whole = copy_whole(&mut source, &mut target, &pieces, queue).await;
                if whole.with_context(|| format!("copying {}", table.name))? {
                    continue;
                }
            }
            for piece in pieces {
                lines.clear();
                piece
                    .read(&mut source, &sql::list(&table.columns), |line| lines.extend_from_slice(line))
                    .await?;
                let written = write(&mut target, &piece, &lines).await;
                written.with_context(|| format!("copying pages {:?} of {}", piece.pages, piece.part))?;
                queue.count(lines.len());
            }
        }
        anyhow::Ok(())
    };
    try_join_all((0..workers).map(work)).await.map(drop)
}

/// Copies all `pieces` of a table in one transaction. Returns false if they have to be tried one by one.
async fn copy_whole(
    source: &mut Connection,
    target: &mut Connection,
    pieces: &[Piece<'_>],
    queue: &Queue<'_>,
) -> Result<bool> {
    let (table, mut lines) = (pieces[0].table, Vec::new());
    let (copy, ending) = Columns::of(target, &table.name).await?.statement(target, &table.columns).await?;
    let notes = Vec::from_iter(pieces.iter().map(|piece| state::note_copied(piece.part, piece.pages.start)));
    let mut outcome = target.run(&format!("BEGIN; {}", notes.join("; "))).await;
    // The last commit of an importer that was killed has come through after all.
    let is_begun = outcome.as_ref().is_err_and(|error| error.code() == UNIQUE_VIOLATION);
    if outcome.is_ok() {
        target.begin_copy(&copy)?;
        for piece in pieces {
            lines.clear();
            piece.read(source, &sql::list(&table.columns), |line| lines.extend_from_slice(line)).await?;
            target.send_copy_data(&with_ending(&lines, &ending)).await?;
            queue.count(lines.len());
        }
        outcome = target.end_copy().await;
    }
    if outcome.is_ok() {
        outcome = target.run("COMMIT").await;
    }
    match outcome {
        Err(error) if is_begun || error.is_retryable() => Ok(target.roll_back().await.map(|()| false)?),
        outcome => Ok(outcome.map(|_| true)?),
    }
}

async fn write(target: &mut Connection, piece: &Piece<'_>, lines: &[u8]) -> Result<()> {
    let (copy, lines) =
        Columns::of(target, &piece.table.name).await?.copy(target, &piece.table.columns, lines).await?;
    let mut tries = 0;
    loop {
        let attempt = async {
            match target.run(&format!("BEGIN; {}", state::note_copied(piece.part, piece.pages.start))).await {
                // The last commit of an importer that was killed has come through after all.
                Err(error) if error.code() == UNIQUE_VIOLATION => return target.roll_back().await,
                noted => noted?,
            };
            target.copy_in(&copy, &lines).await?;
            target.run("COMMIT").await.map(drop)
        };
        tries += 1;
        match attempt.await {
            Err(error) if error.is_retryable() && tries < MOST_TRIES => target.roll_back().await?,
            outcome => return Ok(outcome?),
        }
        tokio::time::sleep(RETRY_PAUSE).await;
    }
}
