//! Keeps a [`Lookout`] on each continuous backup, while this site has a sequencer.

use crate::directory::Site;
use backup::{Cluster, Lookout};
use console::Monitor;
use protocol::{Node, Role, Topology, timing};
use runtime::Access;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use tokio::sync::watch;

pub async fn keep(site: &Site, access: &Access, monitor: &Monitor) -> Infallible {
    let mut posted = BTreeMap::<(String, Vec<u8>), watch::Sender<Arc<Topology>>>::new();
    loop {
        let topology = monitor.topology();
        let is_on_duty =
            topology.nodes.values().any(|node| node.role == Role::Sequencer && site.runs(&node.machine));
        let slots = topology.slots.iter().filter(|_| is_on_duty);
        let wanted = Vec::from_iter(slots.map(|(name, slot)| (name.clone(), slot.state.to_vec())));
        posted.retain(|slot, news| wanted.contains(slot) && news.send(topology.clone()).is_ok());
        for slot in wanted {
            if !posted.contains_key(&slot)
                && let Some(lookout) = Lookout::of(&slot.0, &slot.1)
            {
                let ((news, latest), access) = (watch::channel(topology.clone()), access.clone());
                let cluster = move || {
                    latest.has_changed().ok()?;
                    Some(Cluster { topology: latest.borrow().clone(), access: access.clone(), threads: 1 })
                };
                // A volume that hangs must not hold up the supervisor.
                std::thread::spawn(move || lookout.keep(cluster));
                posted.insert(slot, news);
            }
        }
        tokio::time::sleep(timing::RENEWAL_INTERVAL).await;
    }
}
