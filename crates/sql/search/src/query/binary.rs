//! Queries as bytes: in PostgreSQL's protocol, and as they are stored.

use super::{Node, Operator, Query, Term, check_size};
use crate::syntax::{put_string, take_bytes, take_string};
use crate::vector::check_length;
use crate::{Error, Result, checksum};

const TERM: u8 = 1;
const OPERATOR: u8 = 2;

const NOT: u8 = 1;
const AND: u8 = 2;
const OR: u8 = 3;
const FOLLOWED_BY: u8 = 4;

impl<'a> Query<'a> {
    /// The stored form: a [sort key](Self::sort_key), the protocol's form, and the length of that key.
    pub fn encode(&self) -> Result<Vec<u8>> {
        let nodes = self.nodes().count();
        check_size(nodes)?;
        self.terms().try_for_each(|term| check_length(&term.text))?;
        let text_bytes = self.terms().map(|term| term.text.len() + 1).sum();
        let mut out = [nodes, text_bytes].map(|it| (it as u32).to_be_bytes()).concat();
        self.0.iter().for_each(|root| root.write_sort_key(&mut out));
        let key_bytes = out.len() as u32;
        self.send(&mut out);
        out.extend(key_bytes.to_be_bytes());
        Ok(out)
    }

    pub fn decode(stored: &'a [u8]) -> Result<Self> {
        Self::receive(&mut &stored[Self::sort_key(stored)?.len()..])
    }

    /// The part of a stored query that compares as PostgreSQL's queries do. It leaves out weights and prefixes.
    pub fn sort_key(stored: &[u8]) -> Result<&[u8]> {
        let length = u32::from_be_bytes(*stored.last_chunk().ok_or(Error::Malformed)?);
        stored.get(..length as usize).ok_or(Error::Malformed)
    }

    /// Appends the binary form of PostgreSQL's protocol.
    pub fn send(&self, out: &mut Vec<u8>) {
        out.extend((self.nodes().count() as u32).to_be_bytes());
        for node in self.nodes() {
            match node {
                Node::Term(term) => {
                    out.extend([TERM, term.weights, term.is_prefix.into()]);
                    put_string(&term.text, out);
                }
                Node::Not(_) => out.extend([OPERATOR, NOT]),
                Node::Pair(operator, _) => out.extend([OPERATOR, operator.code()]),
            }
            if let Node::Pair(Operator::FollowedBy(distance), _) = node {
                out.extend(distance.to_be_bytes());
            }
        }
    }

    pub fn receive(input: &mut &'a [u8]) -> Result<Self> {
        let mut left = u32::from_be_bytes(take_bytes(input)?) as usize;
        check_size(left)?;
        let root = (left > 0).then(|| Node::receive(input, &mut left)).transpose()?;
        if left == 0 { Ok(Query(root)) } else { Err(Error::Malformed) }
    }
}

impl Operator {
    fn code(self) -> u8 {
        match self {
            Operator::And => AND,
            Operator::Or => OR,
            Operator::FollowedBy(_) => FOLLOWED_BY,
        }
    }
}

impl<'a> Node<'a> {
    fn receive(input: &mut &'a [u8], nodes_left: &mut usize) -> Result<Self> {
        *nodes_left = nodes_left.checked_sub(1).ok_or(Error::Malformed)?;
        let operator = match take_bytes(input)? {
            [TERM, weights @ ..16] => {
                let (is_prefix, text) = (take_bytes(input)? != [0], take_string(input)?);
                let term = Node::Term(Term { text: text.into(), is_prefix, weights });
                return if text.is_empty() { Err(Error::Malformed) } else { Ok(term) };
            }
            [OPERATOR, NOT] => return Ok(Node::Not(Box::new(Node::receive(input, nodes_left)?))),
            [OPERATOR, AND] => Operator::And,
            [OPERATOR, OR] => Operator::Or,
            [OPERATOR, FOLLOWED_BY] => Operator::followed_by(u16::from_be_bytes(take_bytes(input)?).into())?,
            _ => return Err(Error::Malformed),
        };
        let right = Node::receive(input, nodes_left)?;
        Ok(Node::Pair(operator, Box::new([Node::receive(input, nodes_left)?, right])))
    }

    /// Higher codes, checksums and distances come first.
    fn write_sort_key(&self, out: &mut Vec<u8>) {
        match self {
            Node::Term(term) => {
                out.push(u8::MAX);
                out.extend((checksum(term.text.as_bytes()) ^ (u32::MAX >> 1)).to_be_bytes());
                put_string(&term.text, out);
            }
            Node::Not(inner) => {
                out.push(!NOT);
                inner.write_sort_key(out);
            }
            Node::Pair(operator, sides) => {
                out.push(!operator.code());
                sides.iter().rev().for_each(|side| side.write_sort_key(out));
                if let Operator::FollowedBy(distance) = operator {
                    out.extend((!distance).to_be_bytes());
                }
            }
        }
    }
}
