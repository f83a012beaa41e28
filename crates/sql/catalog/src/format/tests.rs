//! What the recorded directories and backups do not hold. A tuple has the same positional encoding as a struct.

use std::rc::Rc;

use protocol::Epoch;
use types::Type;

use super::*;
use crate::table_event::Truncation;
use crate::{Class, Column, DefaultGrant, Options, Privileges, Role, Sql, Successor, Table};

const NOTHING: u8 = 0;

/// A table without columns, indexes or constraints, in format 7.
fn old_table(name: &str, successor: Option<impl Serialize>) -> impl Serialize {
    (
        20_000u32,
        2200u32,
        name.to_owned(),
        [NOTHING; 5],
        true,
        Some(20_001u32),
        successor,
        NOTHING,
        Some("note"),
    )
}

fn table(name: &str) -> Table {
    Table {
        oid: 20_000,
        schema: 2200,
        name: name.into(),
        has_full_identity: true,
        loaded_over: Some(20_001),
        comment: Some("note".into()),
        ..Table::default()
    }
}

#[test]
fn a_table_of_format_7_keeps_its_unfinished_rewrite_and_its_options() {
    let using = ("n + 1", NOTHING, NOTHING);
    let successor = (20_002u32, old_table("new", None::<()>), Some((3usize, Some(using))), 20_003u32);
    let value = codec::encode(&(1u8, old_table("old", Some(successor))));
    let options =
        codec::encode(&vec![(vec![("fillfactor", "70")], [false; 3]), (vec![], [true, false, false])]);
    let row = row::from_cells([Cell::Bytes(&value), Cell::integer(1), Cell::Bytes(&options)]);

    let successor = Successor {
        oid: 20_002,
        table: Rc::new(Table {
            options: Options { is_unlogged: true, ..Options::default() },
            ..table("new")
        }),
        retyped: Some((3, Some(Sql::draft("n + 1")))),
        copies: 20_003,
    };
    let options = Options { parameters: vec![("fillfactor".into(), "70".into())], ..Options::default() };
    let expected = Object::from(Table { successor: Some(Rc::new(successor)), options, ..table("old") });
    assert_eq!(Object::from_row(&row), Ok(Some(expected.clone())));
    assert_eq!(Object::from_row(&expected.to_row()), Ok(Some(expected)));
}

#[test]
fn the_first_writer_of_format_7_is_taken_out_of_the_references() {
    let first_writer = (0..0usize, 14u8, "Asia/Tokyo", 1u8, 5i64);
    let column = (2..3usize, 0u8, 4usize);
    let old: v7::Resolution = codec::decode(&codec::encode(&(2u8, first_writer, column, NOTHING))).unwrap();
    let settings = crate::AuthorSettings {
        time_zone: "Asia/Tokyo".into(),
        date_order: types::DateOrder::DayFirst,
        time: 5,
    };
    let expected = crate::Resolution {
        references: vec![crate::Reference { span: 2..3, meaning: crate::Meaning::Column(4) }],
        conditions: None,
        first_writer: Some(Rc::new(settings)),
        rules: crate::Rules::OfVersion8,
    };
    assert_eq!(named::decode(&named::encode(&expected)).as_ref(), Ok(&expected));
    assert_eq!(old.convert(), Ok(expected));
}

#[test]
fn every_table_event_of_format_7_is_read() {
    let definition = crate::table_event::Definition {
        database: 5,
        table: Rc::new(table("old")),
        dependencies: Vec::new(),
        publications: [(7, None)].into(),
    };
    let redefined = codec::encode(&(0u8, 5u32, old_table("old", None::<()>), NOTHING, [1, 7, NOTHING]));
    for (old, event) in [
        (&redefined[..], TableEvent::Redefined(Box::new(definition))),
        (&[1], TableEvent::Truncated(Truncation::default())),
        (&[2, 7, 8], TableEvent::Loaded { storage: 7, rows: 8 }),
        (&[3, 7, 8, 9], TableEvent::Appended { storage: 7, rows: 8, copied_after: Epoch(9) }),
        (&[4], TableEvent::Split),
        (&[5, 0, 1], TableEvent::Truncated(Truncation { cascades: false, restarts_identity: true })),
    ] {
        assert_eq!(TableEvent::decode(old).as_ref(), Ok(&event));
        assert_eq!(TableEvent::decode(&event.encode()), Ok(event));
    }
    assert!(TableEvent::decode(&[6]).unwrap_err().message.contains("table event"));
}

#[test]
fn an_unknown_name_is_refused_wherever_it_is() {
    let grant = DefaultGrant { database: 5, schema: 0, class: Class::Sequences, grantee: 9 };
    let role = Object::from(Role { default_grants: [(grant, Privileges::USAGE)].into(), ..Role::default() });
    let column = Column { not_null: true, ..Column::new("id", Type::INT4, -1) };
    let table = Object::from(Table { columns: vec![column], ..table("t") });
    for (object, name) in [(&role, "grantee"), (&role, "Sequences"), (&table, "not_null"), (&table, "Table")]
    {
        let mut row = object.to_row().to_vec();
        assert_eq!(Object::from_row(&row).unwrap().as_ref(), Some(object));
        let start = row.windows(name.len()).position(|bytes| bytes == name.as_bytes()).unwrap();
        row[start] = b'x';
        let message = Object::from_row(&row).unwrap_err().message.clone();
        assert!(message.contains("unknown") && message.contains(&format!("x{}", &name[1..])), "{message}");
    }
}

#[test]
fn an_unknown_kind_of_row_is_refused() {
    let value = named::encode(&Object::from(table("t")));
    for rest in [vec![Cell::integer(NAMED_ROW + 1)], vec![Cell::integer(NAMED_ROW), Cell::Bytes(b"more")]] {
        let row = row::from_cells([Cell::Bytes(&value)].into_iter().chain(rest));
        assert_eq!(Object::from_row(&row).unwrap_err().message, "unknown kind of row");
    }
}

#[test]
fn an_oid_of_any_size_is_found_in_a_row() {
    for oid in [FIRST_OID, 0xffff, 0x1_0000, END_OF_OIDS - 1] {
        let row = Rights {
            column_grants: Default::default(),
            owner: None,
            grants: [(oid, Privileges::SELECT)].into(),
        }
        .to_row();
        assert!(possible_oids(&row).any(|found| found == oid), "{oid}");
    }
}
