//! The thread that feeds the gateway's cache of rows.

use std::sync::{Arc, Mutex};

use cache::{Cache, Feeder};
use protocol::{Context, Fatal, Message, Node, NodeId, Report, Time, Topology};
use tokio::sync::oneshot;

use crate::Config;
use crate::worker::PUBLISH_EVERY;

/// The cache may take this share of the gateway's memory, up to the most.
const MEMORY_SHARE: usize = 8;
const MOST_BYTES: usize = 2 << 30;

/// The feeder's last report, for the process's metrics.
pub type Published = Arc<Mutex<Report>>;

/// Gives the workers that `config` will start a cache. Also returns where the feeder says why it has stopped.
pub fn start(config: &mut Config, published: Published) -> std::io::Result<oneshot::Receiver<Fatal>> {
    let capacity_bytes = config.cache_bytes.unwrap_or((config.memory_bytes / MEMORY_SHARE).min(MOST_BYTES));
    let mut settings = cache::Config { capacity_bytes, ..cache::Config::default() };
    settings.subscriber.host = config.transactions.subscriber.host;
    let cache = Cache::new(settings);
    config.transactions.cache = (capacity_bytes > 0).then(|| cache.clone());
    let (seed, endpoint) = (config.seed.clone(), config.endpoint.sibling());
    let ((failed, failure), span) = (oneshot::channel(), tracing::Span::current());
    std::thread::Builder::new().name("cache".into()).spawn(move || {
        let _span = span.entered();
        let node = Publisher { feeder: Feeder::new(cache, seed), published, publish_at: Time::ZERO };
        let _ = failed.send(runtime::block_on(runtime::drive(node, endpoint)));
    })?;
    Ok(failure)
}

/// Nobody can ask a visitor for its report, so this leaves it where the gateway's own node finds it.
struct Publisher {
    feeder: Feeder,
    published: Published,
    publish_at: Time,
}

impl Node for Publisher {
    fn receive(&mut self, from: NodeId, message: Message, context: &mut Context) {
        self.feeder.receive(from, message, context);
    }

    fn tick(&mut self, context: &mut Context) -> Result<Time, Fatal> {
        let next = self.feeder.tick(context)?;
        if context.now >= self.publish_at {
            self.publish_at = context.now + PUBLISH_EVERY;
            *self.published.lock().expect("nothing panics while it holds the report") = self.feeder.report();
        }
        Ok(next)
    }

    fn disconnected(&mut self, peer: NodeId, context: &mut Context) {
        self.feeder.disconnected(peer, context);
    }

    fn topology(&self) -> Arc<Topology> {
        self.feeder.topology()
    }

    fn report(&self) -> Report {
        self.feeder.report()
    }
}
