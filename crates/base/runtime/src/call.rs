//! A tool's conversation with one node, for code that would rather await than be a state machine.

use crate::connection::{Connection, Hello};
use crate::{Access, frame};
use protocol::{Message, NodeId, Topology};
use std::collections::VecDeque;
use std::future::poll_fn;
use std::io;

/// One connection, as a fresh visitor. It never redials, and waits for as long as its user does.
pub struct Call {
    connection: Connection,
    received: VecDeque<Message>,
}

impl Call {
    pub async fn dial(topology: &Topology, node: NodeId, access: &Access) -> io::Result<Call> {
        let spec = topology.nodes.get(&node).ok_or_else(|| io::Error::other("not in the topology"))?;
        Call::open(topology.cluster, node, &spec.address, access).await
    }

    /// Calls whichever node of `cluster` listens at `address`.
    pub async fn dial_address(cluster: u64, address: &str, access: &Access) -> io::Result<Call> {
        Call::open(cluster, Hello::ANYONE, address, access).await
    }

    async fn open(cluster: u64, node: NodeId, address: &str, access: &Access) -> io::Result<Call> {
        let hello = Hello::new(cluster, NodeId::visitor(rand::random()), node);
        Ok(Call { connection: Connection::dial(address, access, hello).await?, received: VecDeque::new() })
    }

    pub async fn send(&mut self, message: impl Into<Message>) -> io::Result<()> {
        let mut queue = Vec::new();
        frame::put(&message.into(), &mut queue);
        poll_fn(|context| self.connection.poll_send(context, &mut queue)).await
    }

    pub async fn receive(&mut self) -> io::Result<Message> {
        let Call { connection, received } = self;
        loop {
            if let Some(message) = received.pop_front() {
                return Ok(message);
            }
            poll_fn(|context| {
                connection.poll_receive(context, |_, _| {}, |message| received.push_back(message))
            })
            .await?;
        }
    }

    /// Sends `question`, and returns the next message.
    pub async fn ask(&mut self, question: impl Into<Message>) -> io::Result<Message> {
        self.send(question).await?;
        self.receive().await
    }
}
