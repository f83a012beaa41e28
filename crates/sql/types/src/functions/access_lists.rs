//! Functions on `aclitem[]`.

use super::function::Table;
use super::rows;
use crate::{AccessItem, Error, Result, Value, code};

pub(super) fn define(table: &mut Table) {
    table.scalar("aclcontains,@>(_aclitem, aclitem) bool", |sides, _| {
        let wanted = AccessItem::of(&sides[1]);
        Ok(items(&sides[0])?.iter().any(|item| item.includes(&wanted)).into())
    });
    table.set(
        "aclexplode(_aclitem) record stable grantor:oid grantee:oid privilege_type:text is_grantable:bool",
        |list, call| {
            let mut records = Vec::new();
            for item in governor::paced(items(&list[0])?) {
                let [grantor, grantee] = item.role_oids(call.environment)?;
                records.extend(item.privileges().map(|(_, name, is_grantable)| {
                    call.record([grantor.into(), grantee.into(), name.into(), is_grantable.into()])
                }));
            }
            rows(records)
        },
    );
}

fn items(list: &Value) -> Result<Vec<AccessItem>> {
    let item = |element: &Value| match element {
        Value::Null => {
            Err(Error::new(code::NULL_VALUE_NOT_ALLOWED, "ACL arrays must not contain null values"))
        }
        Value::Array(_) => Err(Error::invalid_parameter("ACL arrays must be one-dimensional")),
        _ => Ok(AccessItem::of(element)),
    };
    governor::paced(list.array().iter()).map(item).collect()
}
