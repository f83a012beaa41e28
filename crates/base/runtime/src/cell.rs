//! What crosses a line to or from a switch: pieces of many circuits, one after another.
//!
//! A circuit is a stream of bytes between two nodes. It has a number on each line that it crosses.
//! A node, or the switch with the smaller id, gives out the even numbers, and the other end the odd ones.

use crate::beat::Traffic;
use crate::frame::invalid;
use crate::pace::{Gaps, WIDEST_GAP};
use std::io;
use std::time::Duration;

const HEADER_BYTES: usize = 11;
pub const MAX_DATA_BYTES: usize = u16::MAX as usize;

#[derive(Clone, Copy)]
pub enum Cell<'a> {
    /// The sender is the node at this `host:port`.
    Name(&'a str),
    /// The gaps that the sender would like, and whether its reads are patient. Each packet ends with one,
    /// so that they can be counted. Counting reads will not do: the longer packets queue, the more one read gets.
    Pace(Gaps, bool),
    /// The sender's clock as the packet leaves, in microseconds.
    Clock(u64),
    /// The last [`Cell::Clock`] that the sender got, plus the time since. It is behind the receiver's clock by one round trip.
    Echo(u64),
    /// A new circuit, to the node at this address, and what its opener will send.
    Open(u64, &'a str, Traffic),
    Data(u64, &'a [u8]),
    /// The reader has made room for one more instalment.
    Credit(u64),
    Close(u64),
    /// To a node: the circuit has ended because a switch on its way is gone or silent, and its peer may be well.
    Break(u64),
    /// From a switch that has been sent something, and has nothing else to say.
    Alive,
    /// From a node: it has had a turn for the requests in this many cells of data, and has sent the answers that were ready.
    Done(u64),
}

impl<'a> Cell<'a> {
    pub fn put(self, out: &mut Vec<u8>) {
        let (kind, number, body): (u8, u64, &[u8]) = match self {
            Cell::Name(name) => (0, 0, name.as_bytes()),
            Cell::Pace(Gaps { needed, free }, is_patient) => (
                1,
                needed.as_micros() as u64 | (free.as_micros() as u64) << 16 | u64::from(is_patient) << 32,
                &[],
            ),
            Cell::Open(circuit, address, Traffic::Paced) => (2, circuit, address.as_bytes()),
            Cell::Data(circuit, bytes) => (3, circuit, bytes),
            Cell::Credit(circuit) => (4, circuit, &[]),
            Cell::Close(circuit) => (5, circuit, &[]),
            Cell::Break(circuit) => (6, circuit, &[]),
            Cell::Alive => (7, 0, &[]),
            Cell::Open(circuit, address, Traffic::Requests | Traffic::Answers) => {
                (8, circuit, address.as_bytes())
            }
            Cell::Clock(micros) => (9, micros, &[]),
            Cell::Echo(micros) => (10, micros, &[]),
            Cell::Open(circuit, address, Traffic::Reads) => (11, circuit, address.as_bytes()),
            Cell::Open(circuit, address, Traffic::Stream) => (12, circuit, address.as_bytes()),
            Cell::Done(requests) => (13, requests, &[]),
        };
        out.push(kind);
        out.extend_from_slice(&number.to_le_bytes());
        out.extend_from_slice(&u16::try_from(body.len()).expect("data is cut to fit").to_le_bytes());
        out.extend_from_slice(body);
    }

    /// Takes the first cell from `input`, unless part of it is yet to come.
    pub fn take(input: &mut &'a [u8]) -> io::Result<Option<Cell<'a>>> {
        let Some((header, rest)) = input.split_first_chunk::<HEADER_BYTES>() else { return Ok(None) };
        let [kind, number @ .., low, high] = *header;
        let length = u16::from_le_bytes([low, high]).into();
        let Some((body, rest)) = rest.split_at_checked(length) else { return Ok(None) };
        *input = rest;
        let (number, text) = (u64::from_le_bytes(number), || str::from_utf8(body).map_err(invalid));
        let gap = |shift: u32| Duration::from_micros((number >> shift) & 0xffff).min(WIDEST_GAP);
        Ok(Some(match kind {
            0 => Cell::Name(text()?),
            1 => Cell::Pace(Gaps { needed: gap(0), free: gap(16) }, number >> 32 != 0),
            2 => Cell::Open(number, text()?, Traffic::Paced),
            3 => Cell::Data(number, body),
            4 => Cell::Credit(number),
            5 => Cell::Close(number),
            6 => Cell::Break(number),
            7 => Cell::Alive,
            8 => Cell::Open(number, text()?, Traffic::Requests),
            9 => Cell::Clock(number),
            10 => Cell::Echo(number),
            11 => Cell::Open(number, text()?, Traffic::Reads),
            12 => Cell::Open(number, text()?, Traffic::Stream),
            13 => Cell::Done(number),
            _ => return Err(invalid(format!("there is no cell of kind {kind}"))),
        }))
    }
}
