//! The two copies of the topology, each `format · topology · checksum`. Their format is that of the whole directory.
//!
//! Invariant: a copy that passes its checksum is not damaged. If it cannot be read, it is another release's, and the
//! directory is refused as it is.

use super::{Directory, TOPOLOGY_FILES};
use anyhow::{Context, Result, bail, ensure};
use protocol::format::{FORMAT_VERSION, LAYOUT_VERSION, v7};
use protocol::{ClusterVersion, Topology, codec};
use std::fs::{self, File};
use std::sync::Arc;

/// What to do about a cluster that [is outdated](Directory::is_outdated).
pub const WAYS_TO_UPGRADE: &str = "This release cannot run beside a cluster whose version is below 9. \
    Upgrade it by stopping it and starting it with this release, all machines together, \
    or first finish the upgrade to 0.4.1, with `ledgerline upgrade` of 0.4.1. See docs/upgrade.md";

/// A copy that has passed its checksum.
struct SoundCopy {
    format: u16,
    body: Vec<u8>,
}

impl SoundCopy {
    fn decode(&self) -> Result<Topology> {
        let SoundCopy { format, body } = self;
        let decoded = match *format {
            ..LAYOUT_VERSION => bail!(
                "{format}, and this release opens {LAYOUT_VERSION} to {FORMAT_VERSION}; \
                 take a backup with the release that wrote it, and restore that"
            ),
            _ if *format > FORMAT_VERSION => bail!(
                "{format}, and this release knows up to {FORMAT_VERSION}; \
                 the cluster has been upgraded, so it needs the newer release"
            ),
            7 => {
                codec::decode::<v7::Topology>(body).and_then(Topology::try_from).map_err(anyhow::Error::from)
            }
            _ => codec::named::decode(body).map_err(anyhow::Error::from),
        };
        decoded.with_context(|| format!("a form of {format} that this release does not know"))
    }
}

impl Directory {
    pub fn topology(&self) -> Result<Arc<Topology>> {
        ensure!(self.has_cluster(), "there is no cluster in {}", self.root.display());
        self.ensure_our_format()?;
        let [first, spare] = TOPOLOGY_FILES;
        let copy = self.read_copy(first).or_else(|error| self.read_copy(spare).map_err(|_| error));
        let topology = copy.and_then(|copy| copy.decode()).map(Arc::new);
        topology.with_context(|| format!("cannot read {}", self.root.join(first).display()))
    }

    pub fn ensure_our_format(&self) -> Result<()> {
        let outcome = self.sound_copies().try_for_each(|copy| copy.decode().map(drop));
        outcome.with_context(|| format!("{} has another format", self.root.display()))
    }

    /// Whether it is still open to a release that this one cannot run beside.
    pub fn is_outdated(&self) -> bool {
        let newest = self.sound_copies().map(|copy| copy.format).max();
        newest.is_some_and(|format| format < ClusterVersion::OLDEST.format())
    }

    /// Shuts out such a release, which must be done before any of our nodes writes. All else is converted as it is read.
    pub fn convert_if_outdated(&self) -> Result<()> {
        if self.sound_copies().any(|copy| copy.format < ClusterVersion::OLDEST.format()) {
            self.save_topology(&*self.topology()?)?;
            let (path, format) = (self.root.display(), ClusterVersion::OLDEST.format());
            eprintln!("{path} now has format {format}, which releases before 0.4.1 cannot open.");
        }
        Ok(())
    }

    /// Whether both copies are sound.
    pub fn has_whole_topology(&self) -> bool {
        self.sound_copies().count() == TOPOLOGY_FILES.len()
    }

    fn sound_copies(&self) -> impl Iterator<Item = SoundCopy> {
        TOPOLOGY_FILES.iter().filter_map(|name| self.read_copy(name).ok())
    }

    fn read_copy(&self, name: &str) -> Result<SoundCopy> {
        let bytes = fs::read(self.root.join(name))?;
        let (body, checksum) = bytes.split_last_chunk().context("it is truncated")?;
        ensure!(crc32c::crc32c(body) == u32::from_le_bytes(*checksum), "it fails its checksum");
        let (format, body) = body.split_first_chunk().context("it is truncated")?;
        Ok(SoundCopy { format: u16::from_le_bytes(*format), body: body.to_vec() })
    }

    pub fn save_topology(&self, topology: &Topology) -> Result<()> {
        self.save_topology_as(topology.cluster_version.format(), topology)
    }

    pub fn has_only_format(&self, format: u16) -> bool {
        self.sound_copies().filter(|copy| copy.format == format).count() == TOPOLOGY_FILES.len()
    }

    /// The `format` may be later than the cluster's, for a [pledge](super::pledge).
    pub fn save_topology_as(&self, format: u16, topology: &Topology) -> Result<()> {
        let mut bytes = format.to_le_bytes().to_vec();
        bytes.extend(codec::named::encode(topology));
        bytes.extend(crc32c::crc32c(&bytes).to_le_bytes());
        TOPOLOGY_FILES.iter().try_for_each(|name| self.replace(name, &bytes, File::sync_all))
    }
}
