//! `hashtext`, by which applications name advisory locks and pick shards. They may have stored its results, so these
//! are PostgreSQL's, on a little-endian machine: Bob Jenkins's lookup3, with another start and another last block.

use super::function::Table;
use crate::{Type, Value};

pub(super) fn define(table: &mut Table) {
    table.scalar("hashtext(text) int4", |text, _| Ok((hash(text[0].text().as_bytes(), 0) as i32).into()));
    table.scalar("hashtextextended(text, int8) int8", |all, _| {
        Ok(hash(all[0].text().as_bytes(), all[1].int().cast_unsigned()).cast_signed().into())
    });
}

/// The types whose values [`partition_hash`] takes.
pub fn has_partition_hash(ty: Type) -> bool {
    let is_time = matches!(ty, Type::DATE | Type::TIME | Type::TIMESTAMP | Type::TIMESTAMPTZ);
    is_time
        || ty.is_integer()
        || matches!(ty, Type::BOOL | Type::TEXT | Type::VARCHAR | Type::BPCHAR | Type::UUID | Type::BYTEA)
}

/// PostgreSQL's hash of a partition key. A dump has each partition's rows apart, so both must put a row in the same one.
pub fn partition_hash(key: &[Value]) -> u64 {
    const SEED: u64 = 0x7a5b_2236_7996_dcfd;
    // Integers of all sizes hash alike.
    let of_integer = |number: i64| hash(&((number ^ number >> 32 ^ number >> 63) as u32).to_le_bytes(), SEED);
    let hashes = key.iter().filter_map(|value| match value {
        Value::Int(number) => Some(of_integer(*number)),
        Value::Bool(truth) => Some(of_integer((*truth).into())),
        Value::Text(text) => Some(hash(text.as_bytes(), SEED)),
        Value::Char(text) => Some(hash(text.trim_end_matches(' ').as_bytes(), SEED)),
        Value::Bytes(bytes) => Some(hash(bytes, SEED)),
        _ => None,
    });
    hashes.fold(0, |all: u64, next| {
        all ^ next.wrapping_add(0x49a0_f4dd_15e5_a8e3).wrapping_add(all << 54).wrapping_add(all >> 7)
    })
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
