//! Keeps the epochs between two flushes readable, once the engine has only the last of them.
//!
//! A flush writes all its versions to a scratch file, in key order. With the engine's snapshot from before the flush, they give
//! the rows at any stamp in between. The file is not synced, and does not outlast the process.
//!
//! Of a wide row that the engine is given too, the file has only the key and the stamp, and a reader takes the row from the snapshot
//! after the flush. Otherwise the last five minutes of a load would take more disk, uncompressed, than the twenty before them.
//!
//! Entries are packed in pages. Pages are listed in directory pages, by their last keys, and only the list of those is in memory.
//! A key whose versions would fill more than a page has a tree of pages to itself, so a reader of other keys passes over it.

use super::entry::{Entry, Link, Stamp, Value};
use super::overlay::{self, Found, in_order};
use super::wipes::{Wipe, Wipes};
use crate::engine::{Delay, Effort, Error, Result, Scratch, Snapshot, Walk};
use bytes::Bytes;
use protocol::{Key, KeyRange, codec, limits};
use serde::{Deserialize, Serialize};
use std::ops::ControlFlow;
use std::sync::Arc;
use xxhash_rust::xxh3::xxh3_64;

/// The link of an entry whose value is not its row, but the [`Extent`] of that or of a page.
const INDIRECT: Link = Link(2);
/// The link of an entry whose value is the [`Extent`] of a page with its key's versions, from its stamp on.
const VERSIONS: Link = Link(3);
/// A row is wide if a page would hold fewer than this many. A narrower one is not worth a lookup in the engine.
const NARROW_ROWS_PER_PAGE: usize = 64;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Extent {
    offset: u64,
    length: usize,
    checksum: u64,
}

/// The writes after `after`, up to and including `through`.
pub struct History {
    pub after: Stamp,
    pub through: Stamp,
    /// Its share of the file.
    pub size_bytes: u64,
    wipes: Wipes,
    file: Arc<dyn Scratch>,
    /// Each with its last key.
    directories: Vec<(Key, Extent)>,
}

pub struct HistoryWriter {
    history: History,
    page_bytes: usize,
    page: Vec<u8>,
    directory: Vec<u8>,
    /// The open pages of one key's tree, from its leaf up. They are empty between two keys.
    levels: Vec<Vec<u8>>,
    /// What is yet to be appended to the file.
    unwritten: Vec<u8>,
}

impl HistoryWriter {
    pub fn new(
        after: Stamp,
        through: Stamp,
        wipes: Vec<Wipe>,
        file: Arc<dyn Scratch>,
        page_bytes: usize,
    ) -> Self {
        let (page, directory, levels, unwritten, directories) = Default::default();
        let mut history =
            History { after, through, size_bytes: 0, wipes: Wipes::default(), file, directories };
        wipes.into_iter().for_each(|wipe| history.wipes.push(wipe));
        HistoryWriter { history, page_bytes, page, directory, levels, unwritten }
    }

    /// Adds all versions of the next key, oldest first, each with whether the engine gets it too.
    pub fn add<'a>(
        &mut self,
        key: &[u8],
        versions: impl Iterator<Item = (Stamp, Option<&'a [u8]>, bool)>,
        is_last: bool,
    ) -> Result<()> {
        let mut levels = std::mem::take(&mut self.levels);
        for (stamp, row, is_stored) in versions {
            let entry = Entry { key, stamp, link: Link::NONE, value: row.map_or(Value::Deleted, Value::Row) };
            let page = self.open_page(&mut levels, 0)?;
            match row {
                Some(row) if is_stored && row.len() * NARROW_ROWS_PER_PAGE > self.page_bytes => {
                    Entry { value: Value::Apart, ..entry }.append_to(page);
                }
                Some(row) if row.len() > self.page_bytes => refer(entry, INDIRECT, self.store(row)?, page),
                _ => entry.append_to(page),
            }
        }
        let mut level = 0;
        while level + 1 < levels.len() {
            self.close_page(&mut levels, level)?;
            level += 1;
        }
        if let Some(root) = levels.last_mut() {
            self.page.append(root);
        }
        levels.truncate(1);
        self.levels = levels;
        if self.page.len() >= self.page_bytes || is_last {
            let page = std::mem::replace(&mut self.page, Vec::with_capacity(2 * self.page_bytes));
            let entry = Entry { key, stamp: Stamp::default(), link: Link::NONE, value: Value::Apart };
            refer(entry, INDIRECT, self.store(&page)?, &mut self.directory);
        }
        if self.directory.len() >= self.page_bytes || is_last {
            let directory = std::mem::take(&mut self.directory);
            let extent = self.store(&directory)?;
            self.history.directories.push((key.into(), extent));
        }
        Ok(())
    }

    /// The page that takes the next entry at this level of a key's tree. A full one has at least two, or the tree would never end.
    fn open_page<'a>(&mut self, levels: &'a mut Vec<Vec<u8>>, level: usize) -> Result<&'a mut Vec<u8>> {
        match levels.get(level) {
            None => levels.push(Vec::new()),
            Some(page) if page.len() >= self.page_bytes && Entry::read_all(page).nth(1).is_some() => {
                self.close_page(levels, level)?;
            }
            Some(_) => {}
        }
        Ok(&mut levels[level])
    }

    fn close_page(&mut self, levels: &mut Vec<Vec<u8>>, level: usize) -> Result<()> {
        let page = std::mem::take(&mut levels[level]);
        let extent = self.store(&page)?;
        refer(Entry::read(&page), VERSIONS, extent, self.open_page(levels, level + 1)?);
        Ok(())
    }

    fn store(&mut self, bytes: &[u8]) -> Result<Extent> {
        self.history.size_bytes += bytes.len() as u64;
        let file = &self.history.file;
        let offset = file.size_bytes() + self.unwritten.len() as u64;
        if self.unwritten.len() + bytes.len() < limits::CHUNK_BYTES {
            self.unwritten.extend_from_slice(bytes);
        } else {
            file.append(&self.unwritten)?;
            file.append(bytes)?;
            self.unwritten.clear();
        }
        Ok(Extent { offset, length: bytes.len(), checksum: xxh3_64(bytes) })
    }

    pub fn finish(self) -> Result<History> {
        self.history.file.append(&self.unwritten).map(|()| self.history)
    }
}

fn refer(entry: Entry, link: Link, extent: Extent, page: &mut Vec<u8>) {
    Entry { link, value: Value::Row(&codec::encode(&extent)), ..entry }.append_to(page);
}

impl History {
    fn read(&self, Extent { offset, length, checksum }: Extent, effort: Effort) -> Result<Bytes> {
        if effort != Effort::Any && length > limits::CHUNK_BYTES {
            return Err(Error::Slow(Delay::LongRow));
        }
        let bytes = self.file.read(offset, length, effort)?;
        // A restart gets rid of the file.
        let damaged = || Error::Failed("a scratch file of old versions fails its checksum".into());
        Some(bytes).filter(|bytes| xxh3_64(bytes) == checksum).ok_or_else(damaged)
    }

    /// The pages of a directory that may have any of `keys`.
    fn pages(&self, directory: Extent, keys: &KeyRange, effort: Effort) -> Result<Vec<Extent>> {
        let (directory, mut pages) = (self.read(directory, effort)?, Vec::new());
        for (_, entry) in Entry::read_all(&directory).filter(|(_, entry)| *entry.key >= *keys.start) {
            let Value::Row(extent) = entry.value else { unreachable!("a directory has only extents") };
            pages.push(codec::decode(extent)?);
            if Key::from(entry.key).successor() >= keys.end {
                break;
            }
        }
        Ok(pages)
    }

    /// What a page tells of `keys` at `stamp`, by key.
    fn rows(
        &self,
        page: Extent,
        keys: &KeyRange,
        stamp: Stamp,
        effort: Effort,
    ) -> Result<Vec<(Bytes, Place)>> {
        let (page, mut rows) = (self.read(page, effort)?, Vec::new());
        let entries = Entry::read_all(&page).map(|(_, entry)| entry).filter(|it| keys.contains(it.key));
        for versions in Vec::from_iter(entries).chunk_by(|one, next| one.key == next.key) {
            let place = self.place(&page, versions, stamp, effort)?;
            rows.push((page.slice_ref(versions[0].key), place));
        }
        Ok(rows)
    }

    /// Where the row of `stamp` is, given the `versions` that `page` has of one key.
    fn place(&self, page: &Bytes, versions: &[Entry], stamp: Stamp, effort: Effort) -> Result<Place> {
        Ok(match versions.iter().rfind(|version| version.stamp <= stamp) {
            Some(Entry { value: Value::Row(extent), link: VERSIONS, .. }) => {
                let page = self.read(codec::decode(extent)?, effort)?;
                let versions = Vec::from_iter(Entry::read_all(&page).map(|(_, entry)| entry));
                self.place(&page, &versions, stamp, effort)?
            }
            Some(it) if self.wipes.hide(it.key, it.stamp, stamp) => Place::Page(Found::Nothing),
            Some(Entry { value: Value::Row(extent), link: INDIRECT, .. }) => {
                Place::File(codec::decode(extent)?)
            }
            Some(Entry { value: Value::Row(row), .. }) => Place::Page(Found::Shared(page.slice_ref(row))),
            Some(Entry { value: Value::Apart, .. }) => Place::Engine,
            Some(Entry { value: Value::Deleted, .. }) => Place::Page(Found::Nothing),
            None => Place::Page(Found::Unknown),
        })
    }

    /// The engine's snapshot `after` the flush has the wide rows.
    fn changes(
        &self,
        keys: &KeyRange,
        stamp: Stamp,
        walk: Walk,
        after: &impl Snapshot,
    ) -> impl Iterator<Item = Result<Row>> {
        let first = self.directories.partition_point(|(last, _)| *last < keys.start);
        let count = self.directories[first..].partition_point(|(last, _)| *last < keys.end) + 1;
        in_order(self.directories[first..].iter().take(count), walk.reverse)
            .flat_map(move |(_, directory)| each(self.pages(*directory, keys, walk.effort), walk))
            .flat_map(move |page| each(page.and_then(|page| self.rows(page, keys, stamp, walk.effort)), walk))
            .map(move |row| match row? {
                (key, Place::Page(found)) => Ok((key, found)),
                (key, _) if walk.keys_only => Ok((key, Found::Row(&[]))),
                (key, Place::File(extent)) => Ok((key, Found::Shared(self.read(extent, walk.effort)?))),
                (key, Place::Engine) => match after.get_with(&key, walk.effort)? {
                    Some(row) => Ok((key, Found::Shared(row))),
                    None => Err(Error::Failed(format!("a flush has lost {:?}", Key::from(&key[..])))),
                },
            })
    }
}

/// Where a key's row is.
enum Place {
    Page(Found<'static>),
    File(Extent),
    Engine,
}

type Row = (Bytes, Found<'static>);

/// The items in the order of a scan, or the error alone.
fn each<T>(items: Result<Vec<T>>, walk: Walk) -> impl Iterator<Item = Result<T>> {
    let (items, error) = items.map_or_else(|error| (Vec::new(), Some(error)), |items| (items, None));
    in_order(items.into_iter(), walk.reverse).map(Ok).chain(error.map(Err))
}

/// The rows at a stamp that has been flushed. Any thread may read them.
pub struct Stored<S> {
    pub snapshot: Arc<S>,
    /// What came after the snapshot, how much of that counts, and the snapshot that has all of it.
    pub history: Option<(Arc<History>, Stamp, Arc<S>)>,
}

impl<S: Snapshot> Snapshot for Stored<S> {
    fn get_with(&self, key: &[u8], effort: Effort) -> Result<Option<Bytes>> {
        let Some((history, stamp, after)) = &self.history else { return self.snapshot.get_with(key, effort) };
        let keys = KeyRange::only(key.into());
        let row = history
            .changes(&keys, *stamp, Walk { effort, ..Walk::default() }, &**after)
            .next()
            .transpose()?;
        row.map_or(Found::Unknown, |(_, found)| found).or_else(|| {
            let is_wiped = history.wipes.hide(key, history.after, *stamp);
            if is_wiped { Ok(None) } else { self.snapshot.get_with(key, effort) }
        })
    }

    fn scan(
        &self,
        keys: &KeyRange,
        walk: Walk,
        mut visit: impl FnMut(&[u8], &[u8]) -> ControlFlow<()>,
    ) -> Result<()> {
        let Some((history, stamp, after)) = &self.history else {
            return self.snapshot.scan(keys, walk, visit);
        };
        let wiped = history.wipes.hidden(keys, history.after, *stamp);
        overlay::scan(
            (&*self.snapshot, &wiped),
            history.changes(keys, *stamp, walk, &**after),
            (keys, walk),
            &mut visit,
        )
    }
}
