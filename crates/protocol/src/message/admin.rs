//! Between an operator's tools and any node. The driver answers these, not the node.

use crate::{Report, Topology};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Admin {
    Inspect,
    Report { report: Report, pid: u32, topology_version: u64 },
    GetTopology,
    Topology(Arc<Topology>),
}
