//! Whose a directory is.
//!
//! Invariant: a node's data is deleted only if its label names this cluster and this format, and no node starts on data
//! with another label. A label is an empty directory, so that it has no contents that could be damaged.

use super::Directory;
use anyhow::{Context, Result, ensure};
use protocol::format::LAYOUT_VERSION;
use protocol::{NodeId, Role};
use serde::{Deserialize, Serialize};
use std::fs::{self, File};
use std::path::{Path, PathBuf};

const LABEL: &str = "of-cluster-";
const FORKED: &str = "has-lost-commits";
const ADDRESS_FILE: &str = "machine.json";

/// A file that says something by being there.
#[derive(Clone, Copy)]
pub enum Mark {
    Founder,
    Replaced,
}

/// Where the topology has a machine's nodes.
#[derive(PartialEq, Serialize, Deserialize)]
pub struct MachineAddress {
    pub host: String,
    pub first_port: u16,
}

#[derive(PartialEq)]
enum Owner {
    /// There is no data.
    Nobody,
    Cluster(u64),
    AnotherRelease,
    Unknown,
}

fn label(cluster: u64) -> String {
    format!("{LABEL}{cluster:016x}-format-{LAYOUT_VERSION}")
}

fn names_in(path: &Path) -> Vec<String> {
    let entries = fs::read_dir(path).into_iter().flatten().flatten();
    entries
        .map(|entry| entry.file_name().to_string_lossy().into_owned())
        .filter(|it| it != "lost+found")
        .collect()
}

fn owner_of(data: &Path) -> Owner {
    let names = names_in(data);
    let Some(name) = names.iter().find(|name| name.starts_with(LABEL)) else {
        return if names.is_empty() { Owner::Nobody } else { Owner::Unknown };
    };
    let cluster = name[LABEL.len()..].get(..16).and_then(|digits| u64::from_str_radix(digits, 16).ok());
    cluster.filter(|cluster| label(*cluster) == *name).map_or(Owner::AnotherRelease, Owner::Cluster)
}

impl Directory {
    /// The directory of a node that is about to start. Without a label, its log or its store will say whose it is.
    pub fn take_node(&self, role: Role, node: NodeId, cluster: u64) -> Result<PathBuf> {
        let data = self.node(role, node);
        match owner_of(&data) {
            Owner::Nobody => crate::durable::create_dir_all(&data.join(label(cluster)))
                .with_context(|| format!("cannot create {}", data.display()))?,
            Owner::Unknown => {}
            owner => {
                ensure!(owner == Owner::Cluster(cluster), "{} belongs to another cluster", data.display())
            }
        }
        Ok(data)
    }

    /// Deletes the data of a node that has left the cluster.
    pub fn discard_node(&self, role: Role, node: NodeId, cluster: u64) {
        let data = self.node(role, node);
        let owner = owner_of(&data);
        if owner == Owner::Cluster(cluster) || owner == Owner::Nobody {
            let _ = fs::remove_dir_all(data);
        } else {
            tracing::warn!(
                "{} is no longer needed, and is kept because it may not be this cluster's",
                data.display()
            );
        }
    }

    /// For a directory whose topology cannot say: if it holds any data, the labels must show that this is ours.
    pub fn ensure_data_is_of(&self, is_ours: impl Fn(u64) -> bool) -> Result<()> {
        let is_data =
            |name: &String| ["journal-", "sequencer-", "storage-"].iter().any(|it| name.starts_with(it));
        let names = names_in(&self.root).into_iter().filter(is_data);
        let owners = names.map(|name| owner_of(&self.root.join(name)));
        let owners: Vec<_> = owners.filter(|owner| *owner != Owner::Nobody).collect();
        ensure!(
            owners.is_empty()
                || owners.iter().any(|it| matches!(it, Owner::Cluster(cluster) if is_ours(*cluster))),
            "{} holds the data of another cluster or another release",
            self.root.display()
        );
        Ok(())
    }

    fn address(&self) -> Option<MachineAddress> {
        serde_json::from_slice(&fs::read(self.root.join(ADDRESS_FILE)).ok()?).ok()
    }

    /// When this became a machine's directory, in milliseconds by that machine's clock.
    pub fn address_saved_at(&self) -> Option<u64> {
        let written = fs::metadata(self.root.join(ADDRESS_FILE)).ok()?.modified().ok()?;
        written.duration_since(std::time::UNIX_EPOCH).ok()?.as_millis().try_into().ok()
    }

    pub fn ensure_address(&self, address: &MachineAddress) -> Result<()> {
        let (Some(MachineAddress { host, first_port }), path) = (self.address(), self.root.display()) else {
            return Ok(());
        };
        ensure!(
            host == address.host,
            "{path} is the directory of {host}, not of {}; a machine under a new name starts with an empty one",
            address.host
        );
        ensure!(
            first_port == address.first_port,
            "{path} is of a cluster with first_node = {first_port}, which cannot be changed"
        );
        Ok(())
    }

    /// For `up`, which would start every machine's nodes here.
    pub fn ensure_no_machines(&self) -> Result<()> {
        ensure!(
            self.address().is_none(),
            "{} is the directory of one machine of many; use `ledgerline run`",
            self.root.display()
        );
        Ok(())
    }

    pub fn save_address(&self, address: &MachineAddress) -> Result<()> {
        if self.address().as_ref() == Some(address) {
            return Ok(());
        }
        self.replace(ADDRESS_FILE, &serde_json::to_vec_pretty(address)?, File::sync_all)
    }

    pub fn has_mark(&self, mark: Mark) -> bool {
        self.root.join(mark.name()).exists()
    }

    pub fn set_mark(&self, mark: Mark) -> Result<()> {
        self.replace(mark.name(), &[], File::sync_all)
    }

    /// Notes that a node's data has commits which an override lost. The note is among that data, and moves with it.
    pub fn mark_forked(&self, role: Role, node: NodeId) -> Result<()> {
        Ok(crate::durable::write(&self.node(role, node).join(FORKED), &[])?)
    }

    /// A machine that ran with such data would delete it, once the cluster had replaced that node.
    pub fn ensure_nothing_is_forked(&self) -> Result<()> {
        for entry in fs::read_dir(&self.root)? {
            let data = entry?.path();
            ensure!(
                !data.join(FORKED).exists(),
                "{} has commits that `force-rejoin` lost, and may be their only copy. Move it out of the directory, \
                 keep it, and start again. Leave the other folders, since the cluster may need them",
                data.display()
            );
        }
        Ok(())
    }

    pub fn clear_mark(&self, mark: Mark) -> Result<()> {
        fs::remove_file(self.root.join(mark.name()))?;
        Ok(File::open(&self.root)?.sync_all()?)
    }
}

impl Mark {
    fn name(self) -> &'static str {
        match self {
            Mark::Founder => "founder",
            Mark::Replaced => "replaced",
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_is_provably_ours_is_deleted() {
        let root = tempfile::tempdir().unwrap();
        let directory = Directory::new(root.path().to_owned());
        let [ours, theirs, unknown] = [1, 2, 3].map(|node| directory.node(Role::Storage, NodeId(node)));
        fs::create_dir_all(unknown.join("rows")).unwrap();
        assert!(directory.ensure_data_is_of(|_| true).is_err());
        directory.take_node(Role::Storage, NodeId(2), 8).unwrap();
        assert!(directory.take_node(Role::Storage, NodeId(2), 7).is_err());
        assert!(directory.ensure_data_is_of(|cluster| cluster == 7).is_err());
        directory.take_node(Role::Storage, NodeId(1), 7).unwrap();
        directory.ensure_data_is_of(|cluster| cluster == 7).unwrap();

        (1..=3).for_each(|node| directory.discard_node(Role::Storage, NodeId(node), 7));
        assert_eq!([ours, theirs, unknown].map(|data| data.exists()), [false, true, true]);
    }
}
