//! The way to one continuous backup, for a command that runs for long.
//!
//! Invariant: nothing is written to a place that does not hold this very backup. A path may come to lead elsewhere, as
//! when a volume is unmounted, so the directory is opened for each step, and then asked what it holds.

use crate::archive::{Archive, Store};
use crate::format::Beginning;
use anyhow::{Context, Result};

pub(crate) struct Stream<'a> {
    pub archive: &'a Archive,
    pub beginning: &'a Beginning,
    /// Kept for its connections. An open directory would keep its volume from being unmounted.
    remote: Option<Store<'a>>,
}

impl<'a> Stream<'a> {
    pub fn new(archive: &'a Archive, beginning: &'a Beginning) -> Result<Stream<'a>> {
        let remote = (!archive.is_local()).then(|| archive.open()).transpose()?;
        Ok(Stream { archive, beginning, remote })
    }

    pub fn slot(&self) -> Result<&'a str> {
        self.beginning.slot.as_deref().with_context(|| format!("{} is not a continuous backup", self.archive))
    }

    pub async fn open(&self) -> Result<Store<'a>> {
        let store = self.glance()?;
        store.ensure_holds(self.beginning).await.map(|()| store)
    }

    /// Only to look for a file whose name is this backup's own. That there is none proves nothing.
    pub fn glance(&self) -> Result<Store<'a>> {
        self.remote.clone().map_or_else(|| self.archive.open(), Ok)
    }
}
