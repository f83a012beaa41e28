//! Finding out which of many new keys are taken, without a lookup for each.
//!
//! The keys of a load mostly lie where the table has nothing yet: beyond its last serial or time, or under a new parent.
//! One short scan then shows that all of a bucket's are free. Where it meets a row, they are looked up one by one.

use crate::state::buffer::Target;
use crate::{Reading, Result, Transaction};
use bytes::Bytes;
use protocol::message::read::{Answer, Lookup, Scan};
use protocol::row::Columns;
use protocol::{HashMap, HashSet, Key, KeyRange};

/// A scan costs about as much as a few lookups, so it pays only if it may stand for this many.
const LEAST_KEYS_OF_SCAN: usize = 8;

impl Transaction {
    /// As [`Self::get`] of no column, for many keys that are likely to hold no row. It may take a round trip more.
    pub async fn get_likely_absent(&self, keys: &[Key]) -> Result<Vec<Option<Bytes>>> {
        let spans = spans_of(keys);
        let empty = self.empty_among(&spans).await?;
        let (mut rows, mut doubtful) = (Vec::with_capacity(keys.len()), Vec::new());
        for (place, key) in governor::paced(keys).enumerate() {
            if empty.contains(prefix(key)) {
                let mut state = self.state();
                state.note(Reading::Columns(Columns::NONE), || Target::Key(key.clone()));
                rows.push(state.writes.visible(None, key).over_row(key, None));
            } else {
                rows.push(None);
                doubtful.push(place);
            }
        }
        for places in doubtful.chunks(super::LOOKUPS_AT_ONCE) {
            let keys: Vec<Key> = places.iter().map(|&place| keys[place].clone()).collect();
            places
                .iter()
                .zip(self.get(&keys, Columns::NONE).await?)
                .for_each(|(&place, row)| rows[place] = row);
        }
        Ok(rows)
    }

    /// The prefixes of those spans in which storage has no row at the snapshot.
    async fn empty_among<'a>(&self, spans: &'a [KeyRange]) -> Result<HashSet<&'a [u8]>> {
        let (mut empty, snapshot) = (HashSet::default(), self.snapshot().await?);
        let scan = |_: &super::State, span: &KeyRange| {
            Some(Lookup::Scan(Scan { limit: 1, ..Scan::whole(span.clone()) }))
        };
        for spans in spans.chunks(super::LOOKUPS_AT_ONCE) {
            for (span, answer) in spans.iter().zip(self.look_up(spans, scan, None).await?) {
                if matches!(answer, Some(Answer::Page(page)) if page.rows.is_empty() && page.rest.is_none()) {
                    empty.insert(prefix(&span.start));
                }
            }
        }
        Ok(if self.state().snapshot() == Some(snapshot) { empty } else { HashSet::default() })
    }
}

/// Its bucket and its table.
fn prefix(key: &Key) -> &[u8] {
    &key[..Key::PREFIX_LENGTH]
}

/// From the first key to the last, for each prefix that enough of them have. In order.
fn spans_of(keys: &[Key]) -> Vec<KeyRange> {
    let mut runs = HashMap::<&[u8], (usize, &Key, &Key)>::default();
    for key in governor::paced(keys) {
        let (count, first, last) = runs.entry(prefix(key)).or_insert((0, key, key));
        (*count, *first, *last) = (*count + 1, key.min(first), key.max(last));
    }
    let long = runs.into_values().filter(|(count, ..)| *count >= LEAST_KEYS_OF_SCAN);
    let mut spans =
        Vec::from_iter(long.map(|(_, first, last)| KeyRange { start: first.clone(), end: last.successor() }));
    spans.sort_unstable_by(|one, other| one.start.cmp(&other.start));
    spans
}
