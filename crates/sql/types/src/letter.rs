//! The type `"char"`, which is one byte. A value holds the character with that number, so values sort as their bytes do.
//! Zero is the empty text. A byte beyond ASCII is written in octal.

use crate::Value;

pub fn of_byte(byte: u8) -> Value {
    match byte {
        0 => "".into(),
        _ => (&*char::from(byte).encode_utf8(&mut [0; 2])).into(),
    }
}

pub fn byte_of(letter: &str) -> u8 {
    letter.chars().next().map_or(0, |it| it as u8)
}

pub fn parse(input: &str) -> Value {
    let byte = match *input.as_bytes() {
        [b'\\', high @ b'0'..=b'7', middle @ b'0'..=b'7', low @ b'0'..=b'7'] => {
            (high & 7) << 6 | (middle & 7) << 3 | low & 7
        }
        [first, ..] => first,
        [] => 0,
    };
    of_byte(byte)
}

pub fn write(letter: &str, out: &mut Vec<u8>) {
    match letter.is_ascii() {
        true => out.extend_from_slice(letter.as_bytes()),
        false => out.extend_from_slice(format!("\\{:o}", byte_of(letter)).as_bytes()),
    }
}
