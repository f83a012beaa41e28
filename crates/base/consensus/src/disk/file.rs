//! A real directory, written and synced by a thread of its own.

use super::{Disk, FileId, Operation, Witness};
use rustix::fs::{Advice, OFlags, fadvise, fcntl_setfl};
use std::fs::{self, File};
use std::io;
use std::num::NonZero;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver, SyncSender, TryRecvError};
use std::task::Waker;
use std::thread::{self, JoinHandle};
use std::time::Duration;

const EXTENSION: &str = ".log";
/// A direct read's buffer, offset and length must be multiples of the device's block size, which divides this.
const DIRECT_ALIGNMENT: usize = 4096;
const PADDING_PIECE_BYTES: usize = 32 << 10;

pub struct FileDisk {
    directory: PathBuf,
    /// Closed to stop the thread.
    batches: Option<SyncSender<(Vec<Operation>, Waker)>>,
    completions: Receiver<io::Result<()>>,
    thread: Option<JoinHandle<()>>,
    witness: Option<File>,
}

impl FileDisk {
    /// Creates the directory if need be, and locks it against other processes.
    pub fn open(directory: impl Into<PathBuf>) -> io::Result<FileDisk> {
        let directory = std::path::absolute(directory.into())?;
        let mut writer = Writer::open(&directory).map_err(|error| naming(&directory, error))?;
        let (batches, inbox) = mpsc::sync_channel::<(Vec<Operation>, Waker)>(1);
        let (outbox, completions) = mpsc::sync_channel(1);
        let thread = thread::Builder::new().name("log writer".into()).spawn(move || {
            for (batch, waker) in inbox {
                let result = writer.execute(batch).map_err(|error| naming(&writer.path, error));
                _ = outbox.send(result);
                waker.wake();
            }
        })?;
        Ok(FileDisk { directory, batches: Some(batches), completions, thread: Some(thread), witness: None })
    }

    /// Keeps the [`Witness`] in `memory`, which must be a file that is on no disk.
    pub fn witnessed_in(mut self, memory: File) -> FileDisk {
        self.witness = Some(memory);
        self
    }
}

impl Disk for FileDisk {
    fn files(&self) -> io::Result<Vec<(FileId, u64)>> {
        list(&self.directory)
    }

    fn read(&self, file: FileId, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let path = path_of(&self.directory, file);
        let mut bytes = vec![0; length];
        let result = File::open(&path).and_then(|file| file.read_exact_at(&mut bytes, offset));
        result.map(|()| bytes).map_err(|error| naming(&path, error))
    }

    fn read_durable(&self, file: FileId, length: usize) -> io::Result<Vec<u8>> {
        let path = path_of(&self.directory, file);
        read_past_the_cache(&path, length).map_err(|error| naming(&path, error))
    }

    fn execute(&mut self, batch: Vec<Operation>) -> io::Result<()> {
        self.submit(batch, Waker::noop());
        self.completions.recv().map_err(io::Error::other)?
    }

    fn submit(&mut self, batch: Vec<Operation>, waker: &Waker) {
        // If the thread is gone, `take_completion` says so.
        _ = self.batches.as_ref().map(|batches| batches.send((batch, waker.clone())));
    }

    fn take_completion(&mut self) -> io::Result<bool> {
        match self.completions.try_recv() {
            Ok(result) => result.map(|()| true),
            Err(TryRecvError::Empty) => Ok(false),
            Err(error) => Err(io::Error::other(error)),
        }
    }

    fn witness(&self) -> Option<Witness> {
        let mut words = [[0; 8]; Witness::WORDS];
        let length = self.witness.as_ref()?.read_at(words.as_flattened_mut(), 0).ok()?;
        (length / 8 + 1 >= Witness::WORDS).then(|| Witness::from_words(words.map(u64::from_le_bytes)))
    }

    /// If the clock has been set back, any time may have passed.
    fn witness_age(&self) -> Duration {
        let age = |memory: &File| memory.metadata().ok()?.modified().ok()?.elapsed().ok();
        self.witness.as_ref().and_then(age).unwrap_or(Duration::MAX)
    }

    fn set_witness(&mut self, witness: Option<Witness>) -> io::Result<()> {
        match (&self.witness, witness) {
            (None, _) => Ok(()),
            (Some(memory), None) => memory.set_len(0),
            (Some(memory), Some(witness)) => {
                memory.write_all_at(witness.to_words().map(u64::to_le_bytes).as_flattened(), 0)
            }
        }
    }
}

impl Drop for FileDisk {
    /// Waits for the thread, which holds the lock.
    fn drop(&mut self) {
        self.batches = None;
        _ = self.thread.take().map(JoinHandle::join);
    }
}

struct Writer {
    path: PathBuf,
    directory: File,
    /// The file written last, which is nearly always the one written next.
    current: Option<(FileId, File)>,
}

impl Writer {
    fn open(path: &Path) -> io::Result<Writer> {
        let created = path.ancestors().take_while(|ancestor| !ancestor.exists()).count();
        fs::create_dir_all(path)?;
        let directory = File::open(path)?;
        directory.try_lock().map_err(|_| io::Error::other("in use by another process"))?;
        for ancestor in path.ancestors().take(created + 1) {
            File::open(ancestor)?.sync_all()?;
        }
        // A killed process leaves writes in the page cache, and we are about to count on them.
        for (file, _) in list(path)? {
            File::open(path_of(path, file))?.sync_data()?;
        }
        Ok(Writer { path: path.to_owned(), directory, current: None })
    }

    fn execute(&mut self, batch: Vec<Operation>) -> io::Result<()> {
        for operation in batch {
            match operation {
                Operation::Write { file, offset, bytes } => write_padded(self.select(file)?, &bytes, offset)?,
                Operation::Remove { file } => {
                    self.current.take_if(|(current, _)| *current == file);
                    fs::remove_file(path_of(&self.path, file))?;
                    self.directory.sync_all()?;
                }
                Operation::SetAside { file } => {
                    // A log that starts again from nothing uses the same numbers again.
                    let path = path_of(&self.path, file);
                    let mut names = (1..).map(|count| path.with_extension(format!("damaged-{count}")));
                    fs::rename(&path, names.find(|name| !name.exists()).expect("the names never end"))?;
                    self.directory.sync_all()?;
                }
            }
        }
        self.sync()
    }

    fn select(&mut self, id: FileId) -> io::Result<&File> {
        let current = match self.current.take_if(|(current, _)| *current == id) {
            Some(current) => current,
            None => {
                self.sync()?;
                let path = path_of(&self.path, id);
                let created = !path.exists();
                let file = File::options().write(true).create(true).truncate(false).open(path)?;
                if created {
                    self.directory.sync_all()?;
                }
                (id, file)
            }
        };
        Ok(&self.current.insert(current).1)
    }

    fn sync(&self) -> io::Result<()> {
        self.current.as_ref().map_or(Ok(()), |(_, file)| file.sync_data())
    }
}

/// Writes the zeros at the end of `bytes` in small pieces. Linux caches a large write in large units, and every later
/// write and sync of a few bytes goes over all blocks of its unit, which takes half as much processor time again.
fn write_padded(file: &File, bytes: &[u8], offset: u64) -> io::Result<()> {
    let zeros =
        bytes.rchunks_exact(PADDING_PIECE_BYTES).take_while(|piece| **piece == [0; PADDING_PIECE_BYTES]);
    let (records, padding) = bytes.split_at(bytes.len() - zeros.count() * PADDING_PIECE_BYTES);
    file.write_all_at(records, offset)?;
    let offsets = (offset + records.len() as u64..).step_by(PADDING_PIECE_BYTES);
    padding
        .chunks(PADDING_PIECE_BYTES)
        .zip(offsets)
        .try_for_each(|(piece, offset)| file.write_all_at(piece, offset))
}

/// Also drops the cached pages, so that no later write takes their other bytes to the disk. To drop them and then read
/// would not be enough, since Linux keeps those that any process has mapped.
fn read_past_the_cache(path: &Path, length: usize) -> io::Result<Vec<u8>> {
    let file = File::open(path)?;
    let pages = NonZero::new(length.next_multiple_of(DIRECT_ALIGNMENT) as u64);
    let drop_pages = |pages| fadvise(&file, 0, pages, Advice::DontNeed);
    let direct = fcntl_setfl(&file, OFlags::DIRECT).map_err(io::Error::from);
    let bytes = match direct.and_then(|()| read_aligned(&file, 0, length)) {
        // The file system has no direct reads.
        Err(error) if error.kind() == io::ErrorKind::InvalidInput => {
            drop_pages(None)?;
            read_aligned(&File::open(path)?, 0, length)?
        }
        Err(_) => {
            rewrite_unreadable_blocks(path, &file)?;
            read_aligned(&file, 0, length)?
        }
        Ok(bytes) => bytes,
    };
    drop_pages(pages)?;
    Ok(bytes)
}

/// After a failed sync of blocks that a file has just gained, ext4 refuses to read them from the disk until they are
/// written again. They are taken from the page cache. If that lacks them too, this fails and changes nothing: to take
/// them for zeros would lose entries whenever a disk refuses reads for a moment.
fn rewrite_unreadable_blocks(path: &Path, direct: &File) -> io::Result<()> {
    let (cached, file) = (fs::read(path)?, File::options().write(true).open(path)?);
    for (offset, block) in (0..).step_by(DIRECT_ALIGNMENT).zip(cached.chunks(DIRECT_ALIGNMENT)) {
        if read_aligned(direct, offset, block.len()).is_err() {
            file.write_all_at(block, offset)?;
        }
    }
    file.sync_data()
}

fn read_aligned(file: &File, offset: u64, length: usize) -> io::Result<Vec<u8>> {
    let blocks_length = length.next_multiple_of(DIRECT_ALIGNMENT);
    let mut buffer = vec![0; blocks_length + DIRECT_ALIGNMENT];
    let start = buffer.as_ptr().align_offset(DIRECT_ALIGNMENT);
    let (blocks, mut filled) = (&mut buffer[start..start + blocks_length], 0);
    while filled < length {
        match file.read_at(&mut blocks[filled..], offset + filled as u64)? {
            0 => return Err(io::ErrorKind::UnexpectedEof.into()),
            count => filled += count,
        }
    }
    Ok(blocks[..length].to_vec())
}

fn path_of(directory: &Path, file: FileId) -> PathBuf {
    directory.join(format!("{:08}{EXTENSION}", file.0))
}

fn list(directory: &Path) -> io::Result<Vec<(FileId, u64)>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        let name = entry.file_name();
        if let Some(number) = name.to_str().and_then(|name| name.strip_suffix(EXTENSION)?.parse().ok()) {
            files.push((FileId(number), entry.metadata()?.len()));
        }
    }
    Ok(files)
}

fn naming(path: &Path, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}
