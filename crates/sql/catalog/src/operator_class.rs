//! Operator classes, under PostgreSQL's names. Tools read them from the catalog and write them into the schemas that they make.
//!
//! Only the classes for patterns change how an index works here. An index key stores a class only if it is not the default.

use std::sync::LazyLock;

use types::{Category, Error, Result, Type, code};

use crate::{Catalog, Column, Index, IndexMethod, Object, Oid};

/// The classes from each of these oids on exist only where that extension is installed.
const EXTENSIONS: [(Oid, &str); 4] =
    [(12_850, "btree_gist"), (12_900, "btree_gin"), (12_960, "citext"), (12_970, "pg_trgm")];

pub struct OperatorClass {
    pub method: IndexMethod,
    pub name: &'static str,
    pub oid: Oid,
    pub input: Type,
    /// `opckeytype`.
    pub stored_type: Oid,
    pub family: (Oid, &'static str),
    pub is_default: bool,
}

static ALL: LazyLock<Vec<OperatorClass>> = LazyLock::new(|| {
    let lines = include_str!("operator_classes.txt").lines().filter(|line| !line.starts_with('#'));
    lines
        .map(|line| OperatorClass::parse(line).unwrap_or_else(|| panic!("{line:?} is no operator class")))
        .collect()
});

impl OperatorClass {
    pub fn extension(&self) -> Option<&'static str> {
        EXTENSIONS.iter().rfind(|(first, _)| self.oid >= *first).map(|it| it.1)
    }

    fn parse(line: &'static str) -> Option<OperatorClass> {
        let [method, name, oid, input, stored_type, family, family_name, is_default] =
            Vec::from_iter(line.split(' ')).try_into().ok()?;
        Some(OperatorClass {
            method: IndexMethod::ALL.iter().find(|it| it.1 == method)?.0,
            name,
            oid: oid.parse().ok()?,
            input: Type::from_oid(input.parse().ok()?)?,
            stored_type: stored_type.parse().ok()?,
            family: (family.parse().ok()?, family_name),
            is_default: is_default == "t",
        })
    }

    /// A class also takes the types that PostgreSQL casts to its own implicitly and without a change of representation.
    fn accepts(&self, ty: Type) -> bool {
        ty == self.input
            || match self.input {
                Type::ANYARRAY => ty.category() == Category::Array,
                Type::ANYENUM => ty.category() == Category::Enumeration,
                Type::ANYRANGE => Type::RANGES.iter().any(|[_, range, _]| ty == *range),
                Type::ANYMULTIRANGE => Type::RANGES.iter().any(|[.., multirange]| ty == *multirange),
                Type::RECORD => ty.is_record(),
                Type::INET => ty == Type::CIDR,
                Type::TEXT if ty == Type::CITEXT => self.method != IndexMethod::Btree,
                Type::TEXT | Type::VARCHAR | Type::BPCHAR => matches!(ty, Type::TEXT | Type::VARCHAR),
                Type::BIT | Type::VARBIT => ty.category() == Category::BitString,
                Type::OID => ty == Type::INT4 || ty.is_object_name(),
                _ => false,
            }
    }
}

impl Index {
    /// Those that bring the classes which its keys name.
    pub fn extensions(&self) -> impl Iterator<Item = &'static str> {
        let named =
            |name: &str| ALL.iter().find(|it| it.method == self.method && it.name == name)?.extension();
        self.keys.iter().filter_map(move |key| named(key.operator_class.as_deref()?))
    }
}

impl Object {
    /// The extensions that bring the types of its columns or parameters, or the classes that its indexes name.
    pub fn extensions(&self) -> Vec<&'static str> {
        let of_columns =
            |columns: &[Column]| Vec::from_iter(columns.iter().filter_map(|it| it.ty.extension()));
        match self {
            Object::Table(table) => {
                table.indexes.iter().flat_map(Index::extensions).chain(of_columns(&table.columns)).collect()
            }
            Object::View(view) => of_columns(&view.columns),
            Object::Type(ty) => of_columns(ty.parts()),
            Object::Routine(it) => {
                it.parameters.iter().map(|it| it.ty).chain([it.result]).filter_map(Type::extension).collect()
            }
            _ => Vec::new(),
        }
    }
}

impl Catalog {
    /// Each with the oid of its schema.
    pub fn operator_classes(&self) -> impl Iterator<Item = (&'static OperatorClass, Oid)> {
        ALL.iter().filter_map(|class| match class.extension() {
            Some(extension) => Some((class, self.extension(extension)?.0.oid)),
            None => Some((class, crate::system::PG_CATALOG)),
        })
    }

    /// The class of an index key of the type `ty`: the one that is `declared`, or else the default.
    pub fn operator_class(
        &self,
        method: IndexMethod,
        ty: Type,
        declared: Option<&str>,
    ) -> Result<&'static OperatorClass> {
        let exists = |class: &&OperatorClass| {
            class.extension().is_none_or(|extension| self.extension(extension).is_some())
        };
        let (classes, method) = (ALL.iter().filter(move |class| class.method == method), method.name());
        let undefined = |message: String| {
            Error::new(code::UNDEFINED_OBJECT, format!("{message} for access method \"{method}\""))
        };
        let Some(name) = declared else {
            let defaults = classes.filter(|class| class.is_default && class.accepts(ty)).filter(exists);
            let closest = defaults.min_by_key(|class| (class.input != ty, class.input != Type::TEXT));
            return closest.ok_or_else(|| undefined(format!("data type {ty} has no default operator class")));
        };
        match classes.filter(|class| class.name == name).find(exists) {
            Some(class) if class.accepts(ty) => Ok(class),
            Some(_) => {
                let message = format!("operator class \"{name}\" does not accept data type {ty}");
                Err(Error::new(code::DATATYPE_MISMATCH, message))
            }
            None => Err(undefined(format!("operator class \"{name}\" does not exist"))),
        }
    }
}
