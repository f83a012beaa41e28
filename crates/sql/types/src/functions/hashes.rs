//! `hashtext`, by which applications name advisory locks and pick shards. They may have stored its results, so these
//! are PostgreSQL's, on a little-endian machine: Bob Jenkins's lookup3, with another start and another last block.

use super::function::Table;

pub(super) fn define(table: &mut Table) {
    table.scalar("hashtext(text) int4", |text, _| Ok((hash(text[0].text().as_bytes(), 0) as i32).into()));
    table.scalar("hashtextextended(text, int8) int8", |all, _| {
        Ok(hash(all[0].text().as_bytes(), all[1].int().cast_unsigned()).cast_signed().into())
    });
}

fn hash(bytes: &[u8], seed: u64) -> u64 {
    let mut state = [(0x9e37_79b9_u32 + 3_923_095).wrapping_add(bytes.len() as u32); 3];
    if seed != 0 {
        add(&mut state, [(seed >> 32) as u32, seed as u32, 0]);
        mix(&mut state);
    }
    let (blocks, rest) = bytes.as_chunks::<12>();
    for block in blocks {
        add(&mut state, words(block));
        mix(&mut state);
    }
    let [first, second, third] = words(rest);
    add(&mut state, [first, second, third << 8]);
    for (round, bits) in [14, 11, 25, 16, 4, 14, 24].into_iter().enumerate() {
        let (own, previous) = ((round + 2) % 3, state[(round + 1) % 3]);
        state[own] = (state[own] ^ previous).wrapping_sub(previous.rotate_left(bits));
    }
    u64::from(state[1]) << 32 | u64::from(state[2])
}

/// Of up to twelve bytes, padded with zeros.
fn words(bytes: &[u8]) -> [u32; 3] {
    let mut padded = [[0; 4]; 3];
    padded.as_flattened_mut()[..bytes.len()].copy_from_slice(bytes);
    padded.map(u32::from_le_bytes)
}

fn add(state: &mut [u32; 3], words: [u32; 3]) {
    state.iter_mut().zip(words).for_each(|(own, word)| *own = own.wrapping_add(word));
}

fn mix(state: &mut [u32; 3]) {
    for (round, bits) in [4, 6, 8, 16, 19, 4].into_iter().enumerate() {
        let [own, next, previous] = [0, 1, 2].map(|offset| (round + offset) % 3);
        state[own] = state[own].wrapping_sub(state[previous]) ^ state[previous].rotate_left(bits);
        state[previous] = state[previous].wrapping_add(state[next]);
    }
}
