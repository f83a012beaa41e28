//! A gateway's process: its node, and the tasks that use it, which pause and die with it.

use futures_util::StreamExt;
use futures_util::future::LocalBoxFuture;
use futures_util::stream::FuturesUnordered;
use protocol::{Context, Fatal, Message, Node, NodeId, Report, Time, Topology};
use std::sync::Arc;
use std::task::Poll;
use transaction::Database;

pub struct Gateway {
    /// They run in the order in which they were woken, which the seed decides.
    tasks: FuturesUnordered<LocalBoxFuture<'static, ()>>,
    database: Database,
}

impl Gateway {
    pub fn new(database: Database, tasks: Vec<LocalBoxFuture<'static, ()>>) -> Gateway {
        Gateway { tasks: tasks.into_iter().collect(), database }
    }
}

impl Node for Gateway {
    fn receive(&mut self, from: NodeId, message: Message, context: &mut Context) {
        self.database.receive(from, message, context);
    }

    fn tick(&mut self, context: &mut Context) -> Result<Time, Fatal> {
        let next = self.database.tick(context)?;
        let task_context = &mut std::task::Context::from_waker(&context.waker);
        while let Poll::Ready(Some(())) = self.tasks.poll_next_unpin(task_context) {}
        Ok(next)
    }

    fn disconnected(&mut self, peer: NodeId, context: &mut Context) {
        self.database.disconnected(peer, context);
    }

    fn topology(&self) -> Arc<Topology> {
        self.database.topology()
    }

    fn report(&self) -> Report {
        let mut report = self.database.report();
        report.metrics.push(("clients".into(), self.tasks.len() as u64));
        report
    }
}
