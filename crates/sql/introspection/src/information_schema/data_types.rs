//! The views about types, and the columns by which any view describes one.

use catalog::{Column, Oid, Privileges};
use types::{Collation, Measures, Type};

use crate::outline::Relation;
use crate::pg_type::declared;
use crate::routines::{parameter_type, result_type};
use crate::{CatalogView, PG_CATALOG, Rows, row};

/// A place where a type is named: a column, a field, a domain, a parameter or a result.
struct Descriptor<'a> {
    schema: Oid,
    object: &'a str,
    kind: &'a str,
    number: i64,
    ty: Oid,
    column: Option<&'a Column>,
}

impl CatalogView<'_> {
    /// Sets `data_type`, and the three columns of `thing` that name the type.
    pub(super) fn describe_data_type(&self, rows: &mut Rows, thing: &str, oid: Oid) {
        let (schema, name) = self.type_identity_of(oid);
        self.name(rows, thing, schema, &name);
        let data_type = match Type::from_oid(oid) {
            Some(ty) if ty.element().is_some() && rows.table.name != "domains" => Some("ARRAY".into()),
            None if name.starts_with('_') && schema == PG_CATALOG => Some("ARRAY".into()),
            _ if schema == PG_CATALOG => self.object_name(Type::REGTYPE, oid),
            _ => Some("USER-DEFINED".into()),
        };
        row!(rows + data_type: data_type);
    }

    pub(super) fn describe_modifier(&self, rows: &mut Rows, oid: Oid, modifier: i32) {
        let Measures { length, octets, precision, radix, scale, fraction_digits } =
            Measures::of(oid, modifier);
        row!(rows + character_maximum_length: length, character_octet_length: octets, numeric_precision: precision,
            numeric_precision_radix: radix, numeric_scale: scale, datetime_precision: fraction_digits);
    }

    pub(super) fn describe_collation(&self, rows: &mut Rows, column: &Column) {
        if let Some(collation) = column.collation.filter(|&it| it != Collation::DEFAULT) {
            let (schema, name) = self.collation_identity(&collation.name());
            self.name(rows, "collation", schema, &name);
        }
    }

    /// Every role may use every type.
    fn composite_types(&self) -> impl Iterator<Item = Relation<'_>> {
        self.relations().filter(|it| matches!(it, Relation::Composite(_)))
    }

    pub(super) fn describe_composite_types(&self, rows: &mut Rows) {
        for relation in self.composite_types() {
            let (_, schema, name) = relation.identity();
            if rows.table.name == "user_defined_types" {
                self.start(rows, "user_defined_type", schema, name);
                continue;
            }
            for (number, field) in self.attributes(relation) {
                let (ty, modifier) = declared(&field);
                self.start(rows, "udt", schema, name);
                row!(rows + attribute_name: field.name.as_str(), ordinal_position: number, dtd_identifier: number.to_string());
                self.describe_data_type(rows, "attribute_udt", ty);
                self.describe_modifier(rows, ty, modifier);
                self.describe_collation(rows, &field);
            }
        }
    }

    pub(super) fn describe_domains(&self, rows: &mut Rows) {
        for (ty, domain) in self.catalog.user_types().filter_map(|ty| Some((ty, ty.domain()?))) {
            let (base, modifier) = declared(&domain.base);
            match rows.table.name {
                "domain_constraints" => {
                    for check in &domain.checks {
                        self.start(rows, "domain", ty.schema, &ty.name);
                        self.name(rows, "constraint", ty.schema, &check.name);
                    }
                }
                "domains" => {
                    self.start(rows, "domain", ty.schema, &ty.name);
                    self.describe_data_type(rows, "udt", base);
                    self.describe_modifier(rows, base, modifier);
                    self.describe_collation(rows, &domain.base);
                    row!(rows + domain_default: self.domain_default(ty));
                }
                _ if self.owns_type(base) => {
                    let (schema, name) = self.type_identity_of(base);
                    self.start(rows, "domain", ty.schema, &ty.name);
                    self.name(rows, "udt", schema, &name);
                }
                _ => {}
            }
        }
    }

    pub(super) fn owns_type(&self, oid: Oid) -> bool {
        self.owns(Type::from_oid(oid).and_then(Type::user_id).unwrap_or(oid))
    }

    /// `data_type_privileges`, or `element_types`.
    pub(super) fn describe_descriptors(&self, rows: &mut Rows) {
        let relations = self.shown_relations().map(|it| (it, "TABLE", self.shown_columns(it)));
        let types = self.composite_types().map(|it| (it, "USER-DEFINED TYPE", self.attributes(it)));
        for (relation, kind, columns) in relations.chain(types) {
            let (_, schema, object) = relation.identity();
            for (number, column) in &columns {
                let (number, ty) = (i64::from(*number), declared(column).0);
                self.describe_descriptor(
                    Descriptor { schema, object, kind, number, ty, column: Some(column) },
                    rows,
                );
            }
        }
        for (ty, base) in self.catalog.user_types().filter_map(|ty| Some((ty, &ty.domain()?.base))) {
            let (schema, object, ty) = (ty.schema, ty.name.as_str(), declared(base).0);
            self.describe_descriptor(
                Descriptor { schema, object, kind: "DOMAIN", number: 1, ty, column: Some(base) },
                rows,
            );
        }
        for routine in self.all_routines().filter(|it| self.may_call(it)) {
            let (schema, object) = (routine.schema, &super::routines::specific_name(&routine));
            let result = (!routine.is_procedure).then(|| (0, result_type(&routine)));
            for (number, ty) in
                result.into_iter().chain((1..).zip(routine.parameters.iter().map(parameter_type)))
            {
                self.describe_descriptor(
                    Descriptor { schema, object, kind: "ROUTINE", number, ty, column: None },
                    rows,
                );
            }
        }
    }

    fn describe_descriptor(
        &self,
        Descriptor { schema, object, kind, number, ty, column }: Descriptor,
        rows: &mut Rows,
    ) {
        if rows.table.name == "data_type_privileges" {
            self.start(rows, "object", schema, object);
            row!(rows + object_type: kind, dtd_identifier: number.to_string());
        } else if let Some(element) = Type::from_oid(ty).and_then(Type::element) {
            self.start(rows, "object", schema, object);
            row!(rows + object_type: kind, collection_type_identifier: number.to_string(), dtd_identifier: format!("a{number}"));
            self.describe_data_type(rows, "udt", element.oid());
            column.into_iter().for_each(|column| self.describe_collation(rows, column));
        }
    }

    pub(super) fn may_call(&self, routine: &catalog::Routine) -> bool {
        crate::routines::is_built_in(routine) || self.may_use(routine.oid, Privileges::NONE)
    }
}
