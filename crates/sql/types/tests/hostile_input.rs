//! Whatever a client can store must be possible to read back and to publish, or one row would stop a stream for good.

use types::{Cast, Fixed, Type, Value, parse_binary, to_text, write_binary};

/// Lengths, flags and oids that binary forms are made of.
const WORDS: [i32; 9] = [0, 1, 1, 1, 2, 4, -1, i32::MAX, i32::MIN];

fn check(value: &Value, ty: Type) {
    let stored =
        Value::from_cell(value.to_cell(&mut Vec::new()), ty).unwrap_or_else(|it| panic!("{ty}: {it:?}"));
    let text = to_text(&stored, ty, &Fixed::default());
    // Only a session knows the names of objects.
    assert!(text.is_ok() || ty.element_or_self().is_object_name(), "{ty} {value:?} has no text: {text:?}");
    _ = write_binary(&stored, ty, &Fixed::default(), &mut Vec::new());
}

#[test]
fn every_binary_value_that_is_accepted_can_be_written_as_text() {
    let mut state = 1_u64;
    let mut below = |bound: usize| {
        state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        (state >> 33) as usize % bound
    };
    for ty in Type::BUILTIN.iter().flat_map(|ty| [Some(*ty), ty.array()]).flatten() {
        for _ in 0..2_000 {
            let mut bytes = Vec::new();
            if let Some(element) = ty.element() {
                bytes.extend([1, 0, element.oid(), 1, below(2) as u32].map(u32::to_be_bytes).concat());
            }
            for _ in 0..below(6) {
                match below(4) {
                    0 => bytes.push([0, 1, 2, 6, 8, 24, below(256) as u8][below(7)]),
                    1 => bytes.extend((below(1 << 31) as u32 * 2).to_be_bytes()),
                    _ => bytes.extend(WORDS[below(WORDS.len())].to_be_bytes()),
                }
            }
            if let Ok(value) = parse_binary(ty, &bytes, &Fixed::default()) {
                check(&value, ty);
            }
        }
    }
}

#[test]
fn a_vector_takes_no_null_and_no_second_dimension() {
    let with_null = [1, 1, 26, 1, 0, -1].map(i32::to_be_bytes).concat();
    assert!(parse_binary(Type::OIDVECTOR, &with_null, &Fixed::default()).is_err());
    let cast = Cast::explicit(Type::OID.array().unwrap(), Type::OIDVECTOR).unwrap();
    for element in [Value::Null, Value::from(vec![Value::Int(1)])] {
        let array = Value::from(vec![element]);
        check(&array, Type::OIDVECTOR);
        assert!(cast.apply(array, &Fixed::default()).is_err());
    }
}

#[test]
fn malformed_binary_values_are_rejected() {
    let code = |ty, bytes: &[u8]| parse_binary(ty, bytes, &Fixed::default()).unwrap_err().code;
    assert_eq!(code(Type::INT4.array().unwrap(), &[0, 7, 23].map(u32::to_be_bytes).concat()), "22P03");
    assert_eq!(code(Type::NUMERIC, &[1, 0, 0, 0x4001, 1].map(u16::to_be_bytes).concat()), "22P03");
    assert_eq!(code(Type::NAME, &[b'x'; 64]), "42622");
    assert!(parse_binary(Type::NAME, &[b'x'; 63], &Fixed::default()).is_ok());
}
