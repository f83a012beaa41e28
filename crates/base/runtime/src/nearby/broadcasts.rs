//! A conversation between two machines at one IPv4 address, on a link without IPv6.
//!
//! Each would drop what the other sends, since it comes from its own address. So they broadcast, and name a third
//! machine, which repeats each datagram from an address of its own. The datagrams carry a stream that is protected like any
//! other, so that machine need not be trusted. If one is lost, the conversation fails.
//!
//! Invariant: a datagram is repeated only by the machine that it names, and only once. None is routed off its link.

use crate::transport::{Stream, Transport};
use futures_util::future::join;
use protocol::{codec, limits};
use serde::{Deserialize, Serialize};
use socket2::{Domain, Socket, Type};
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::num::NonZeroU32;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
use tokio::net::UdpSocket;

/// With the two names, this much of a stream fits in one frame.
const PIECE_BYTES: usize = 768;
const MOST_DATAGRAM_BYTES: usize = 2048;

impl Transport for DuplexStream {}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Conversation {
    pub subject: String,
    pub repeater: String,
    pub number: u64,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Side {
    Asker,
    Answerer,
}

#[derive(Serialize, Deserialize)]
struct Datagram {
    conversation: Conversation,
    from: Side,
    is_repeated: bool,
    /// Empty in the question that opens the conversation.
    piece: Vec<u8>,
}

pub struct Broadcasts {
    socket: UdpSocket,
    everyone: SocketAddr,
}

impl Broadcasts {
    /// Several may be open at once, and each hears every datagram.
    pub fn open(link: NonZeroU32, port: u16) -> io::Result<Broadcasts> {
        let (socket, everyone) =
            (Socket::new(Domain::IPV4, Type::DGRAM, None)?, SocketAddr::from((Ipv4Addr::BROADCAST, port)));
        socket.bind_device_by_index_v4(Some(link))?;
        socket.set_broadcast(true)?;
        socket.set_reuse_address(true)?;
        socket.set_nonblocking(true)?;
        socket.bind(&everyone.into())?;
        Ok(Broadcasts { socket: UdpSocket::from_std(socket.into())?, everyone })
    }

    async fn send(&self, datagram: Datagram) -> io::Result<()> {
        self.socket.send_to(&codec::encode(&datagram), self.everyone).await.map(drop)
    }

    async fn receive(&self, is_wanted: impl Fn(&Datagram) -> bool) -> io::Result<Datagram> {
        let mut bytes = [0; MOST_DATAGRAM_BYTES];
        loop {
            let length = self.socket.recv(&mut bytes).await?;
            if let Some(datagram) = codec::decode(&bytes[..length]).ok().filter(&is_wanted) {
                return Ok(datagram);
            }
        }
    }

    /// Ends only with an error.
    pub async fn repeat_as(&self, name: &str) -> io::Result<()> {
        loop {
            let datagram = self.receive(|it| !it.is_repeated && it.conversation.repeater == name).await?;
            self.send(Datagram { is_repeated: true, ..datagram }).await?;
        }
    }

    pub async fn ask(&self, conversation: &Conversation) -> io::Result<()> {
        self.say(conversation, Side::Asker, &[]).await
    }

    pub async fn await_question(&self, subject: &str) -> io::Result<Conversation> {
        let question =
            self.receive(|it| it.is_repeated && it.piece.is_empty() && it.conversation.subject == subject);
        Ok(question.await?.conversation)
    }

    async fn say(&self, conversation: &Conversation, from: Side, piece: &[u8]) -> io::Result<()> {
        self.send(Datagram {
            conversation: conversation.clone(),
            from,
            is_repeated: false,
            piece: piece.to_vec(),
        })
        .await
    }

    /// Gives `talk` this side's end of the conversation, and carries it until that is dropped.
    pub async fn converse<T>(
        &self,
        conversation: &Conversation,
        side: Side,
        talk: impl AsyncFnOnce(Stream) -> T,
    ) -> T {
        let (near, far) = duplex(limits::FULL_BUFFER_BYTES);
        // If carrying fails, the stream ends, and `talk` sees that.
        join(talk(Box::new(near)), self.carry(conversation, side, far)).await.0
    }

    async fn carry(
        &self,
        conversation: &Conversation,
        side: Side,
        mut stream: DuplexStream,
    ) -> io::Result<()> {
        let is_for_us = |it: &Datagram| it.is_repeated && it.from != side && it.conversation == *conversation;
        let mut piece = [0; PIECE_BYTES];
        loop {
            tokio::select! {
                biased;
                length = stream.read(&mut piece) => match length? {
                    0 => return Ok(()),
                    length => self.say(conversation, side, &piece[..length]).await?,
                },
                datagram = self.receive(is_for_us) => stream.write_all(&datagram?.piece).await?,
            }
        }
    }
}
