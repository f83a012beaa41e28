//! A B+-tree whose blocks divide up the whole key space, so that every key has a block.
//!
//! The standard `BTreeMap` compares whole keys one after another, and misses the cache at each of them.

use super::block::Block;
use super::entry::Stamp;
use super::slots::Slots;
use crate::engine::every_key;
use crate::version::table_prefix;
use protocol::{Key, KeyRange};
use smallvec::SmallVec;
use std::cell::Cell;
use std::hint::black_box;

const MOST_CHILDREN: usize = 64;
/// How many keys are best [warmed](Tree::warm) together.
pub const WARMED_KEYS: usize = 32;

pub struct Tree {
    root: Node,
    keys: KeyRange,
    block_bytes: usize,
    /// Fewer than usual where blocks are tiny, so that tests with few rows have deep trees.
    most_children: usize,
    memory_bytes: usize,
}

enum Node {
    Branch(Branch),
    Block(Block),
}

#[derive(Default)]
struct Branch {
    /// Of the bounds.
    slots: Slots<0>,
    /// Where each child but the first begins.
    bounds: Vec<Key>,
    children: Vec<Node>,
    /// What [`Node::empty_since`] has found. Any change below forgets it.
    empty_since: Cell<Option<Stamp>>,
}

/// A block, and the keys that belong in it.
#[derive(Clone, Copy)]
pub struct Leaf<'a> {
    pub block: &'a Block,
    pub start: &'a Key,
    pub end: &'a Key,
}

impl Tree {
    pub fn new(block_bytes: usize) -> Tree {
        let (block, most_children) = (Block::default(), (block_bytes / 64).clamp(4, MOST_CHILDREN));
        let memory_bytes = block.memory_bytes();
        Tree { root: Node::Block(block), keys: every_key(), block_bytes, most_children, memory_bytes }
    }

    pub fn memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    #[inline]
    pub fn block(&self, key: &[u8]) -> &Block {
        self.leaf(key, false).block
    }

    /// The leaf of `key`, or in `reverse` that of the keys just before it.
    #[inline]
    pub fn leaf(&self, key: &[u8], reverse: bool) -> Leaf<'_> {
        let (Node::Block(block), start, end) = self.descend(key, reverse, |_| false) else {
            unreachable!("nothing has stopped the descent");
        };
        Leaf { block, start, end }
    }

    /// Where `keys` end, or the tree if that is sooner.
    pub fn end_within<'a>(&'a self, keys: &'a KeyRange) -> &'a Key {
        (&keys.end).min(&self.keys.end)
    }

    /// The leaves that have any of `keys`, in the order of a scan.
    pub fn leaves<'a>(&'a self, keys: &KeyRange, reverse: bool) -> impl Iterator<Item = Leaf<'a>> {
        let mut last: Option<Leaf> = None;
        std::iter::from_fn(move || {
            let from = match reverse {
                true => Some(last.map_or(&keys.end, |last| last.start)).filter(|from| **from > keys.start),
                false => Some(last.map_or(&keys.start, |last| last.end))
                    .filter(|from| *from < self.end_within(keys)),
            };
            last = Some(self.leaf(from?, reverse));
            last
        })
    }

    /// Widens a leaf that has no rows at `stamp` to the largest subtree that has none. A queue's head is such a place.
    pub fn widen_empty<'a>(&'a self, leaf: Leaf<'a>, stamp: Stamp) -> Leaf<'a> {
        let is_empty = |node: &Node| node.empty_since().is_some_and(|since| since <= stamp);
        let (_, start, end) = self.descend(leaf.start, false, is_empty);
        Leaf { start, end, ..leaf }
    }

    #[inline]
    fn descend(&self, key: &[u8], reverse: bool, stops_at: impl Fn(&Node) -> bool) -> (&Node, &Key, &Key) {
        let (mut node, mut start, mut end) = (&self.root, &self.keys.start, &self.keys.end);
        while let Node::Branch(branch) = node
            && !stops_at(node)
        {
            let index = branch.child_for(key, reverse);
            start = branch.bounds.get(index.wrapping_sub(1)).unwrap_or(start);
            end = branch.bounds.get(index).unwrap_or(end);
            node = &branch.children[index];
        }
        (node, start, end)
    }

    /// Brings into the processor's cache what searches for these keys will read, and so many rows from each.
    ///
    /// One search waits for each of its cache misses in turn. Here all go down a level together, and the loops that
    /// miss do nothing else, so that the processor overlaps a dozen misses.
    pub fn warm(&self, keys: &[(&[u8], usize)]) {
        let mut nodes = SmallVec::<[&Node; WARMED_KEYS]>::from_elem(&self.root, keys.len());
        let mut bounds = SmallVec::<[&Key; 8 * WARMED_KEYS]>::new();
        let mut lines = SmallVec::<[&u8; 8 * WARMED_KEYS]>::new();
        while let Some(Node::Branch(_)) = nodes.first() {
            for (node, (key, rows)) in nodes.iter_mut().zip(keys) {
                if let Node::Branch(branch) = node {
                    let index = branch.child_for(key, false);
                    // A scan compares its end with its block's.
                    if *rows > 1 && index < branch.bounds.len() {
                        bounds.push(&branch.bounds[index]);
                    }
                    *node = &branch.children[index];
                }
            }
            black_box(nodes.iter().filter(|node| matches!(node, Node::Block(_))).count());
            black_box(nodes.iter().fold(0, |sum, node| match node {
                Node::Branch(branch) => sum ^ branch.slots.touch() ^ branch.children.len(),
                Node::Block(block) => sum ^ block.touch(),
            }));
        }
        for (node, (key, rows)) in nodes.iter().zip(keys) {
            if let Node::Block(block) = node {
                block.list_lines(key, *rows, |byte| lines.push(byte));
            }
        }
        black_box(lines.iter().fold(0, |sum, byte| sum ^ **byte));
        black_box(bounds.iter().fold(0, |sum, bound| sum ^ bound.len()));
    }

    /// Changes the block of `key`.
    #[inline]
    pub fn edit<T>(&mut self, key: &[u8], change: impl FnOnce(&mut Block) -> T) -> T {
        let mut node = &mut self.root;
        let block = loop {
            match node {
                Node::Branch(branch) => {
                    let index = branch.enter(key);
                    node = &mut branch.children[index];
                }
                Node::Block(block) => break block,
            }
        };
        self.memory_bytes -= block.memory_bytes();
        let outcome = change(block);
        self.memory_bytes += block.memory_bytes();
        outcome
    }

    pub fn block_bytes(&self) -> usize {
        self.block_bytes
    }

    /// Makes a block begin at `key`.
    pub fn split_at(&mut self, key: &Key) {
        if self.leaf(key, false).start == key {
            return;
        }
        let upper = self.edit(key, |block| block.split_off(key));
        self.memory_bytes += upper.memory_bytes();
        if let Some((bound, upper)) = self.root.insert(key, upper, self.most_children) {
            let lower = std::mem::replace(&mut self.root, Node::Branch(Branch::default()));
            self.root = Node::Branch(Branch::new(vec![bound], vec![lower, upper]));
        }
    }

    /// Joins the block of `key` with its neighbours if they are small, and likewise the branches above it.
    pub fn join_around(&mut self, key: &[u8]) {
        let Tree { root, block_bytes, most_children, memory_bytes, .. } = self;
        let Node::Branch(branch) = root else { return };
        branch.join_around(key, (*block_bytes, *most_children), memory_bytes);
        if branch.bounds.is_empty() {
            *root = branch.children.pop().expect("a branch has a child");
        }
    }
}

impl Node {
    fn empty_since(&self) -> Option<Stamp> {
        match self {
            Node::Block(block) => block.empty_since(),
            Node::Branch(Branch { children, empty_since, .. }) => {
                let latest = |latest: Stamp, child: &Node| Some(latest.max(child.empty_since()?));
                empty_since
                    .update(|known| known.or_else(|| children.iter().try_rfold(Stamp::default(), latest)));
                empty_since.get()
            }
        }
    }

    /// Adds a block that begins at `start`. Returns the node that is to follow this one, if it has no room.
    fn insert(&mut self, start: &Key, block: Block, most_children: usize) -> Option<(Key, Node)> {
        let Node::Branch(branch) = self else { return Some((start.clone(), Node::Block(block))) };
        let index = branch.enter(start);
        let (bound, child) = branch.children[index].insert(start, block, most_children)?;
        branch.children.insert(index + 1, child);
        branch.bounds.insert(index, bound);
        if branch.children.len() > most_children {
            let middle = branch.middle();
            let upper = Branch::new(branch.bounds.split_off(middle), branch.children.split_off(middle));
            let bound = branch.bounds.pop().expect("it has several children");
            branch.bounds.shrink_to_fit();
            branch.children.shrink_to_fit();
            branch.renew_slots();
            return Some((bound, Node::Branch(upper)));
        }
        match branch.slots.admits(&branch.bounds[index]) {
            true => branch.slots.insert(index, &branch.bounds[index], 0),
            false => branch.renew_slots(),
        }
        None
    }
}

impl Branch {
    fn new(bounds: Vec<Key>, children: Vec<Node>) -> Branch {
        let mut branch = Branch { bounds, children, ..Branch::default() };
        branch.renew_slots();
        branch
    }

    /// How many children are to stay when it is split. The keys of two tables share too little for their heads to
    /// differ within either, so it is split between tables if it can be.
    fn middle(&self) -> usize {
        let (count, table) = (self.children.len(), |bound: usize| table_prefix(&self.bounds[bound]));
        let between_tables = (4..count.saturating_sub(3)).filter(|stay| table(stay - 2) != table(stay - 1));
        between_tables.min_by_key(|stay| stay.abs_diff(count / 2)).unwrap_or(count / 2)
    }

    fn renew_slots(&mut self) {
        self.slots = Slots::between(&self.bounds[0], &self.bounds[self.bounds.len() - 1], self.bounds.len());
        self.bounds.iter().enumerate().for_each(|(index, bound)| self.slots.insert(index, bound, 0));
    }

    #[inline]
    fn child_for(&self, key: &[u8], reverse: bool) -> usize {
        match self.slots.search(key, |index| &self.bounds[index]) {
            Ok(index) => index + usize::from(!reverse),
            Err(index) => index,
        }
    }

    /// The index of the child that has `key`, which is about to change.
    #[inline]
    fn enter(&mut self, key: &[u8]) -> usize {
        self.empty_since.set(None);
        self.child_for(key, false)
    }

    fn join_around(&mut self, key: &[u8], most: (usize, usize), memory_bytes: &mut usize) {
        let index = self.enter(key);
        if let Node::Branch(child) = &mut self.children[index] {
            child.join_around(key, most, memory_bytes);
        }
        for lower in (index.saturating_sub(1)..=index).rev() {
            self.join_with_next(lower, most, memory_bytes);
        }
    }

    fn join_with_next(&mut self, index: usize, most: (usize, usize), memory_bytes: &mut usize) {
        let (block_bytes, most_children) = most;
        match &self.children[index..] {
            [Node::Block(lower), Node::Block(upper), ..] if lower.can_absorb(upper, block_bytes) => {}
            [Node::Branch(lower), Node::Branch(upper), ..]
                if lower.children.len() + upper.children.len() <= most_children * 3 / 4 => {}
            _ => return,
        }
        self.slots.remove(index);
        let (bound, upper) = (self.bounds.remove(index), self.children.remove(index + 1));
        match (&mut self.children[index], upper) {
            (Node::Block(lower), Node::Block(upper)) => {
                *memory_bytes -= lower.memory_bytes() + upper.memory_bytes();
                lower.absorb(upper);
                *memory_bytes += lower.memory_bytes();
            }
            (Node::Branch(lower), Node::Branch(upper)) => {
                lower.bounds.extend([bound].into_iter().chain(upper.bounds));
                lower.children.extend(upper.children);
                lower.empty_since.set(None);
                lower.renew_slots();
            }
            _ => unreachable!("all blocks are at the same depth"),
        }
    }
}
