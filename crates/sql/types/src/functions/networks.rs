//! Functions on `inet`.

use super::function::Table;
use crate::Value;
use crate::network::{Inet, address_text};

pub(super) fn define(table: &mut Table) {
    table.scalar("host(inet) text", |inet, _| Ok(address_text(Inet::of(&inet[0]).address).into()));
    table.scalar("masklen(inet) int4", |inet, _| Ok(Value::Int(Inet::of(&inet[0]).prefix.into())));
    table.scalar("network(inet) cidr", |inet, _| Ok(Inet::of(&inet[0]).without_host().into()));
    table.scalar("family(inet) int4", |inet, _| {
        Ok(if Inet::of(&inet[0]).address.is_ipv4() { 4 } else { 6 }.into())
    });
    table.scalar(">>=(inet, inet) bool", |sides, _| Ok(covers(sides, 0).into()));
    table.scalar("<<=(inet, inet) bool", |sides, _| Ok(covers(sides, 1).into()));
    table.scalar(">>(inet, inet) bool", |sides, _| Ok((covers(sides, 0) && !covers(sides, 1)).into()));
    table.scalar("<<(inet, inet) bool", |sides, _| Ok((covers(sides, 1) && !covers(sides, 0)).into()));
    table.scalar("&&(inet, inet) bool", |sides, _| Ok((covers(sides, 0) || covers(sides, 1)).into()));
}

/// Whether this side covers the other.
fn covers(sides: &[Value], side: usize) -> bool {
    Inet::of(&sides[side]).covers(Inet::of(&sides[1 - side]))
}
