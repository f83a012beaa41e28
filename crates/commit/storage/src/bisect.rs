//! Finds the exact key at which a property of keys begins to hold, however long the keys are.

use protocol::{Key, KeyRange};

/// No stored key is this long.
const LONGEST_KEY_BYTES: usize = 16 << 10;

/// A key just before `holds` turns true, and the first for which it is. It is taken to be false at the start of `keys`,
/// and true at their end.
pub fn boundary(keys: &KeyRange, mut holds: impl FnMut(&[u8]) -> bool) -> (Key, Key) {
    let mut holds = |key: &[u8]| *key >= *keys.end || (*key > *keys.start && holds(key));
    // Each further byte takes nine tests, so those that it shares with the start are found all at once.
    let lengths = Vec::from_iter(1..=keys.start.len().min(LONGEST_KEY_BYTES - 1));
    let shared = lengths.partition_point(|length| holds(&last_with_prefix(&keys.start[..*length])));
    let mut before = keys.start[..shared].to_vec();
    let first = loop {
        let extended = |byte: u8| [&before[..], &[byte]].concat();
        let false_bytes = Vec::from_iter(0..=u8::MAX).partition_point(|byte| !holds(&extended(*byte)));
        let first = u8::try_from(false_bytes).ok().map(extended);
        before.extend(false_bytes.checked_sub(1).map(|byte| byte as u8));
        if false_bytes == 0 || before.len() == LONGEST_KEY_BYTES || !holds(&last_with_prefix(&before)) {
            break first.map_or(keys.end.clone(), |first| Key::from(&first[..]));
        }
    };
    (Key::from(&before[..]).max(keys.start.clone()), first.min(keys.end.clone()))
}

fn last_with_prefix(prefix: &[u8]) -> Vec<u8> {
    let mut last = prefix.to_vec();
    last.resize(LONGEST_KEY_BYTES, u8::MAX);
    last
}

/// The nearest key to `origin` for which `holds`, on the way to `limit`, or else that. It gallops away before it bisects,
/// so that it seldom passes over a run of such keys.
pub fn nearest(origin: &Key, limit: &Key, holds: impl Fn(&[u8]) -> bool) -> Key {
    let (is_above, mut key) = (limit > origin, [&origin[..], &[0; 8]].concat());
    let (mut near, mut far) = (origin.clone(), limit.clone());
    for (byte, mask) in (0..8 * key.len()).rev().map(|bit| (bit / 8, 0x80u8 >> (bit % 8))) {
        if (key[byte] & mask == 0) != is_above {
            continue;
        }
        key[byte] ^= mask;
        if (key[..] >= **limit) == is_above {
            break;
        } else if holds(&key) {
            far = key[..].into();
            break;
        }
        near = key[..].into();
    }
    match is_above {
        true => boundary(&KeyRange { start: near, end: far }, holds).1,
        false => boundary(&KeyRange { start: far, end: near }, |key| !holds(key)).0,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    proptest! {
        #[test]
        fn a_run_is_found_exactly_behind_any_prefix(
            prefix in prop::collection::vec(0..u8::MAX, 1..200),
            ends in prop::collection::btree_set(prop::collection::vec(prop::sample::select(vec![0, 1, 7, 255]), 0..4), 3),
        ) {
            let keys = Vec::from_iter(ends.iter().map(|end| Key::from(&[&prefix[..], end].concat()[..])));
            let is_outside = |key: &[u8]| *key <= *keys[0] || *key >= *keys[2];
            prop_assert_eq!(&nearest(&keys[1], &Key::start(), is_outside), &keys[0]);
            prop_assert_eq!(&nearest(&keys[1], &Key::end(), is_outside), &keys[2]);
        }
    }
}
