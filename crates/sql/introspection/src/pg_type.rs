//! `pg_type` and `pg_enum`, and how PostgreSQL would store a value of each type.

use catalog::{Column, Domain, Oid, UserType};
use planner::bind::Subject;
use types::{Type, Value};

use super::built_in::{TYPES, function_oid};
use super::outline::array_element;
use super::pg_catalog::{FIRST_COUNTED, collation};
use super::{CatalogView, Rows, row};

/// `typlen`, `typbyval`, `typalign` and `typstorage`. Nothing is stored that way here, but drivers and dumps go by them.
pub fn storage(oid: Oid) -> [Value; 4] {
    let of_users = Type::from_oid(oid).filter(|ty| ty.user_id().is_some());
    let (length, by_value, alignment, storage) = match (TYPES.get(oid), of_users) {
        (Some(it), _) => (
            it.text("typlen").parse().unwrap_or(-1),
            it.flag("typbyval"),
            it.text("typalign"),
            it.text("typstorage"),
        ),
        (_, Some(ty)) if ty.enumeration_id().is_some() => (4, true, "i", "p"),
        (_, Some(ty)) if ty.element_or_self().is_record() => (-1, false, "d", "x"),
        _ => (-1, false, "i", "x"),
    };
    [Value::Int(length), by_value.into(), alignment.into(), storage.into()]
}

/// The oid and the modifier with which a column was declared.
pub fn declared(column: &Column) -> (Oid, i32) {
    column.domain.map_or((column.ty.oid(), column.modifier), |domain| (domain, types::NO_MODIFIER))
}

impl CatalogView<'_> {
    pub(super) fn pg_type(&self, rows: &mut Rows) {
        if let Some((_, Value::Int(oid))) = rows.sought
            && let Some(entry) = Oid::try_from(oid).ok().and_then(|oid| TYPES.get(oid))
            && let Some(schema) = self.home_of(entry)
        {
            rows.start_with(entry);
            return row!(rows + typnamespace: schema);
        }
        for (entry, schema) in self.present(&TYPES).take(if rows.sought.is_some() { 0 } else { usize::MAX }) {
            rows.start_with(entry);
            row!(rows + typnamespace: schema);
        }
        let own = Vec::from_iter(
            self.types().filter(|ty| ty.user_id().is_some() && rows.wants_oid("oid", ty.oid())),
        );
        own.into_iter().for_each(|ty| self.start_type(ty, rows));
        self.catalog.user_types().for_each(|ty| self.pg_type_of_domain(ty, rows));
    }

    fn start_type(&self, ty: Type, rows: &mut Rows) {
        let Some(definer) = ty.user_id() else {
            return rows
                .start_with(TYPES.get(ty.oid()).unwrap_or_else(|| panic!("the type {ty} is not listed")));
        };
        let ((schema, name), element) = (self.type_identity(ty), array_element(ty));
        let (kind, family) = match element {
            Some(_) => ("b", "array"),
            None if ty.is_record() => ("c", "record"),
            None => ("e", "enum"),
        };
        let [length, by_value, alignment, storage] = storage(ty.oid());
        let function = |task| function_oid(&format!("{family}_{task}"));
        row!(rows; oid: ty.oid(), typname: name, typnamespace: schema, typowner: self.owner(definer), typtype: kind,
            typlen: length, typbyval: by_value, typalign: alignment, typstorage: storage, typispreferred: false,
            typcategory: char::from(ty.category() as u8).to_string(), typcollation: 0, typrelid: ty.composite_id().unwrap_or(0),
            typinput: function("in"), typoutput: function("out"), typreceive: function("recv"), typsend: function("send"),
            typarray: ty.array().filter(|&array| array != ty).map_or(0, Type::oid));
        if let Some(element) = element {
            row!(rows + typelem: element.oid(), typsubscript: function("subscript_handler"), typanalyze: function("typanalyze"));
        }
    }

    /// It is like its base in all that it does not say itself.
    fn pg_type_of_domain(&self, ty: &UserType, rows: &mut Rows) {
        let Some(Domain { base, .. }) = ty.domain() else { return };
        let (default, (base_oid, modifier)) = (self.domain_default(ty), declared(base));
        self.start_type(base.ty, rows);
        row!(rows + oid: ty.oid, typname: ty.name.as_str(), typnamespace: ty.schema, typowner: self.owner(ty.oid),
            typtype: "d", typispreferred: false, typrelid: 0, typsubscript: 0, typelem: 0, typarray: 0, typmodin: 0, typmodout: 0,
            typinput: function_oid("domain_in"), typreceive: function_oid("domain_recv"), typnotnull: base.not_null,
            typbasetype: base_oid, typtypmod: modifier, typcollation: collation(base.ty, base.collation),
            typndims: i32::from(base.domain.is_none() && base.ty.element().is_some()),
            typdefault: default.clone(), typdefaultbin: default);
    }

    /// Its own, or else that of the domain which it is based on.
    pub(super) fn domain_default(&self, ty: &UserType) -> Option<String> {
        let base =
            self.catalog.domains(Some(ty.oid)).map(|(_, it)| &it.base).find(|it| it.default.is_some())?;
        Some(self.value_definition(base.default.as_ref()?, base.ty, Subject::Nothing))
    }

    pub(super) fn pg_enum(&self, rows: &mut Rows) {
        let labels = self
            .catalog
            .user_types()
            .flat_map(|it| (1..).zip(it.labels()).map(move |(order, label)| (it.ty(), order, &label.1)));
        for (oid, (ty, order, label)) in (FIRST_COUNTED..).zip(labels) {
            row!(rows; oid: oid, enumtypid: ty.oid(), enumsortorder: f64::from(order), enumlabel: label.as_str());
        }
    }
}
