//! How a backup's table is declared in the living database, whose types may have been renamed since.

use crate::schema::Schema;
use anyhow::{Result, ensure};
use catalog::{Catalog, Column, Definition, Table, UserType};
use types::{Collation, NO_MODIFIER, Type, quote_identifier};

pub struct Catalogs<'a> {
    pub old: &'a Catalog,
    pub living: &'a Catalog,
    /// Only then does an oid mean the same in both. Otherwise types are found by their names.
    pub is_same_cluster: bool,
}

fn qualified(schema: &str, name: &str) -> String {
    [schema, name].map(quote_identifier).join(".")
}

fn user_type<'a>(catalog: &'a Catalog, column: &Column) -> Option<&'a UserType> {
    catalog.user_type(column.ty.element_or_self().user_id()?)
}

impl Catalogs<'_> {
    /// Its columns and its primary key. Defaults, constraints, triggers and rights would act on the living data.
    pub fn definition(&self, table: &Table, name: &str) -> String {
        let columns = table.visible().map(|(_, column)| {
            let collation = column.collation.map(|it| format!(" COLLATE {}", self.collation_name(it)));
            format!(
                "{} {}{}",
                quote_identifier(&column.name),
                self.type_name(column),
                collation.unwrap_or_default()
            )
        });
        let key = table.indexes[0].keys.iter().filter_map(|key| match key.source {
            catalog::KeySource::Column(place) => table.visible().find(|(visible, _)| *visible == place),
            catalog::KeySource::Expression(_) => None,
        });
        let key: Vec<_> = key.map(|(_, column)| quote_identifier(&column.name)).collect();
        let key = (!key.is_empty()).then(|| format!("PRIMARY KEY ({})", key.join(", ")));
        let create = format!("CREATE TABLE {name} ({})", columns.chain(key).collect::<Vec<_>>().join(", "));
        // Some roles need no grant. With no policy, row security shows them no row.
        match self.has_row_security(table) {
            true => format!("{create}; ALTER TABLE {name} ENABLE ROW LEVEL SECURITY"),
            false => create,
        }
    }

    /// Then or now, in the table or in one that holds some of its rows.
    fn has_row_security(&self, table: &Table) -> bool {
        let is_namesake = |it: &Table| {
            it.name == table.name && self.living.schema_name(it.schema) == self.old.schema_name(table.schema)
        };
        // A promoted standby or a restored cluster is another cluster, with the same oids. So in doubt, the rows are hidden.
        let living = self.living.tables().filter(|it| is_namesake(it) || it.oid == table.oid);
        let mut all = living.flat_map(|it| self.living.family(it.oid)).chain(self.old.family(table.oid));
        all.any(|it| it.row_security.is_enabled)
    }

    /// What `find` gives in the living catalog, if that can be asked by oid, or else in the old one.
    fn newest<T>(&self, find: impl Fn(&Catalog) -> Option<T>) -> Option<T> {
        find(self.living).filter(|_| self.is_same_cluster).or_else(|| find(self.old))
    }

    fn type_name(&self, column: &Column) -> String {
        let element = column.ty.element_or_self();
        let own_name = |catalog: &Catalog| {
            let found = catalog.user_type(element.user_id()?)?;
            Some(qualified(catalog.schema_name(found.schema), &found.name))
        };
        if let Some(name) = self.newest(own_name) {
            return name + if column.ty.element().is_some() { "[]" } else { "" };
        }
        let name = column.ty.format(column.modifier);
        // Without a length, the names of SQL's standard would mean a length of one.
        match element {
            Type::BPCHAR if column.modifier == NO_MODIFIER => name.replace("character", "bpchar"),
            Type::BIT if column.modifier == NO_MODIFIER => name.replace("bit", "\"bit\""),
            _ => self.living.extension_prefix(element.extension(), &[]) + &name,
        }
    }

    /// A user's collation that is gone is replaced by the built-in one that it behaved like.
    fn collation_name(&self, collation: Collation) -> String {
        let old = self.old.definition_of(collation);
        let namesake = self.living.collations().find(|(schema, found)| {
            old.is_some_and(|old| {
                (&old.0.name, &old.1.name, &old.1.like) == (&schema.name, &found.name, &found.like)
            })
        });
        match self.living.definition_of(collation).or(namesake) {
            Some((schema, found)) => qualified(&schema.name, &found.name),
            None => qualified("pg_catalog", &collation.built_in().name()),
        }
    }

    /// Fails unless the type that is found for `column` can take its values as they are. They arrive as text, field by field.
    pub fn check_type_of(&self, column: &Column) -> Result<()> {
        let Some(old) = user_type(self.old, column) else { return Ok(()) };
        let name = |catalog: &Catalog, it: &UserType| qualified(catalog.schema_name(it.schema), &it.name);
        let wanted = self.newest(|catalog| Some(name(catalog, catalog.user_type(old.oid)?)));
        let living = self.living.user_types().find(|it| Some(name(self.living, it)) == wanted);
        ensure!(
            living.is_none_or(|living| self.has_same_fields(old, living)),
            "the type {} is of another kind here than in the backup, or has other fields. Restore the table into a database whose type is like the old one",
            old.name
        );
        Ok(())
    }

    fn has_same_fields(&self, old: &UserType, living: &UserType) -> bool {
        let fields = match (&old.definition, &living.definition) {
            (Definition::Composite(fields), Definition::Composite(_)) => fields,
            (old, living) => return std::mem::discriminant(old) == std::mem::discriminant(living),
        };
        let is_alike = |(old, new): (&Column, &Column)| {
            let keeps_values = match (user_type(self.old, old), user_type(self.living, new)) {
                (Some(first), Some(second)) => self.has_same_fields(first, second),
                _ => reads_text_alike(old, new),
            };
            old.name == new.name && keeps_values
        };
        fields.len() == living.parts().len() && fields.iter().zip(living.parts()).all(is_alike)
    }

    /// The old catalog, with the labels that the table's enums have now. A value keeps its rank through a rename.
    pub fn with_living_labels(&self, table: &Table) -> Result<Schema> {
        let mut catalog = self.old.clone();
        let mut types = Vec::from_iter(table.visible().map(|(_, column)| column.ty));
        while let Some(ty) = types.pop() {
            let Some(old) = ty.element_or_self().user_id().and_then(|oid| self.old.user_type(oid)) else {
                continue;
            };
            types.extend(old.parts().iter().map(|part| part.ty));
            let living = self.living.user_type(old.oid);
            let Some(living) = living.filter(|it| matches!(it.definition, Definition::Enum(_))) else {
                continue;
            };
            if self.is_same_cluster {
                catalog.put(UserType { definition: living.definition.clone(), ..UserType::clone(old) });
                continue;
            }
            // This cluster may have been restored from the other, or have made a type of its own.
            let has_moved = |(rank, label): &(i64, String)| {
                living.labels().iter().any(|it| it.1 == *label && it.0 != *rank)
            };
            ensure!(
                living.name != old.name || !old.labels().iter().any(has_moved),
                "the labels of {} have other places here than in the backup, which is of another cluster, so its \
                 values cannot be matched. Restore the table into a database with a new type",
                old.name
            );
        }
        Ok(Schema { catalog, names_objects: false })
    }
}

/// Whether `new` takes the text of each value of `old` for that same value, or else refuses it.
fn reads_text_alike(old: &Column, new: &Column) -> bool {
    let [(old_size, old_scale), (new_size, new_scale)] =
        [old, new].map(|it| it.ty.element_or_self().unpack(it.modifier));
    let is_no_smaller = new_size.is_none() || old_size.is_some() && old_size <= new_size;
    match (old.ty.element_or_self(), new.ty.element_or_self()) {
        _ if old.ty.element().is_some() != new.ty.element().is_some() => false,
        (Type::INT2 | Type::INT4 | Type::INT8, Type::INT2 | Type::INT4 | Type::INT8) => true,
        (Type::INT2 | Type::INT4 | Type::INT8, Type::NUMERIC) => new_scale.is_none_or(|scale| scale >= 0),
        (Type::NUMERIC, Type::NUMERIC) => new_size.is_none() || old_size.is_some() && old_scale <= new_scale,
        (Type::TEXT | Type::VARCHAR, Type::TEXT | Type::VARCHAR) => is_no_smaller,
        (Type::TIME | Type::TIMESTAMP | Type::TIMESTAMPTZ, _) => old.ty == new.ty && is_no_smaller,
        _ => old.ty == new.ty && [old.modifier, NO_MODIFIER].contains(&new.modifier),
    }
}
