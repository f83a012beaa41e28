//! The built-in types, functions, operators and casts that we have, under PostgreSQL's oids.
//!
//! `tests/catalog/record` writes the lists. A function that cannot be called is listed only if another row refers to it.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::LazyLock;

use catalog::{FOUNDER, Language, Mode, Oid, Parameter, PlannerHints, Routine, Sql};
use types::{Type, Volatility};

use super::{CatalogView, PG_CATALOG, Rows, row};

/// Rows of text under the names of their columns.
pub struct List {
    columns: Vec<&'static str>,
    rows: Vec<Vec<&'static str>>,
    /// The places of the rows that have each oid, and each name.
    by_oid: BTreeMap<Oid, usize>,
    by_name: BTreeMap<&'static str, Vec<usize>>,
}

#[derive(Clone, Copy)]
pub struct Entry {
    columns: &'static [&'static str],
    values: &'static [&'static str],
}

macro_rules! lists {
    ($($list:ident $file:literal,)*) => {
        $(pub static $list: LazyLock<List> = LazyLock::new(|| List::parse(include_str!(concat!("built_in/", $file, ".txt"))));)*
    };
}

lists! {
    ACCESS_METHODS "pg_am",
    AGGREGATES "pg_aggregate",
    CASTS "pg_cast",
    FUNCTIONS "pg_proc",
    LANGUAGES "pg_language",
    MISSING_TYPES "missing_types",
    OPERATORS "pg_operator",
    RANGES "pg_range",
    SEARCH_PARSERS "pg_ts_parser",
    SEARCH_TEMPLATES "pg_ts_template",
    SETTINGS "pg_settings",
    TYPES "pg_type",
}

impl List {
    fn parse(text: &'static str) -> List {
        let mut lines = text.lines().map(|line| Vec::from_iter(line.split('\t')));
        let (columns, rows) = (lines.next().unwrap_or_default(), Vec::from_iter(lines));
        let name = columns.iter().position(|column| column.ends_with("name"));
        let (mut by_oid, mut by_name) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
        for (place, row) in rows.iter().enumerate() {
            by_oid.extend(row[0].parse::<Oid>().map(|oid| (oid, place)));
            name.into_iter().for_each(|name| by_name.entry(row[name]).or_default().push(place));
        }
        List { columns, rows, by_oid, by_name }
    }

    fn at(&'static self, place: usize) -> Entry {
        Entry { columns: &self.columns, values: &self.rows[place] }
    }

    pub fn all(&'static self) -> impl Iterator<Item = Entry> {
        governor::paced(0..self.rows.len()).map(|place| self.at(place))
    }

    pub fn get(&'static self, oid: Oid) -> Option<Entry> {
        self.by_oid.get(&oid).map(|&place| self.at(place))
    }

    pub fn named(&'static self, name: &str) -> impl Iterator<Item = Entry> + use<> {
        self.by_name.get(name).into_iter().flatten().map(|&place| self.at(place))
    }
}

impl Entry {
    pub fn fields(self) -> impl Iterator<Item = (&'static str, &'static str)> {
        self.columns.iter().copied().zip(self.values.iter().copied())
    }

    /// Empty if the list has no such column.
    pub fn text(self, column: &str) -> &'static str {
        self.fields().find(|field| field.0 == column).map_or("", |field| field.1)
    }

    pub fn oid(self, column: &str) -> Oid {
        self.text(column).parse().unwrap_or_else(|_| panic!("{column} is no oid in {:?}", self.values))
    }

    pub fn flag(self, column: &str) -> bool {
        self.text(column) == "t"
    }

    fn array(self, column: &str) -> impl Iterator<Item = &'static str> + use<> {
        self.text(column).trim_matches(['{', '}']).split_terminator(',').map(|item| item.trim_matches('"'))
    }
}

/// The oid of a function that has no namesake.
pub fn function_oid(name: &str) -> Oid {
    FUNCTIONS.named(name).next().unwrap_or_else(|| panic!("{name} is not listed")).oid("oid")
}

pub fn operator_oid(name: &str, left: Oid, right: Oid) -> Option<Oid> {
    OPERATORS
        .named(name)
        .find(|it| (it.oid("oprleft"), it.oid("oprright")) == (left, right))
        .map(|it| it.oid("oid"))
}

/// A type that no value has here, such as `internal`, is known only by its oid, as a domain is.
fn type_or_oid(oid: Oid) -> (Type, Option<Oid>) {
    Type::from_oid(oid).map_or((Type::UNKNOWN, Some(oid)), |ty| (ty, None))
}

fn parameters(function: Entry) -> Vec<Parameter> {
    let (mut modes, mut names) = (function.array("modes"), function.array("names"));
    let parameter = |oid: Oid| {
        let ((ty, domain), letter) = (type_or_oid(oid), modes.next());
        let mode = match letter {
            Some("o") => Mode::Out,
            Some("b") => Mode::InOut,
            Some("t") => Mode::Table,
            _ => Mode::In,
        };
        let name = names.next().unwrap_or_default().into();
        Parameter { name, ty, mode, default: None, domain, is_variadic: letter == Some("v") }
    };
    let mut all = Vec::from_iter(function.text("types").split(' ').flat_map(str::parse).map(parameter));
    let defaults = function.text("defaults").rsplit(", ").filter(|text| !text.is_empty());
    let last_inputs = all.iter_mut().filter(|it| it.is_input()).rev();
    last_inputs.zip(defaults).for_each(|(parameter, text)| parameter.default = Some(Sql::draft(text)));
    all
}

impl CatalogView<'_> {
    /// The schema that a built-in object is in. `None` if it comes with an extension that has not been created.
    pub(super) fn home_of(&self, entry: Entry) -> Option<Oid> {
        match entry.text("extension") {
            "" | "plpgsql" => Some(PG_CATALOG),
            extension => Some(self.catalog.extension(extension)?.0.oid),
        }
    }

    /// Those that this database has, each with its schema.
    pub(super) fn present(&self, list: &'static List) -> impl Iterator<Item = (Entry, Oid)> {
        list.all().filter_map(|entry| Some((entry, self.home_of(entry)?)))
    }

    /// A built-in function in the shape of a user's. Its body is its name.
    pub(super) fn as_routine(&self, function: Entry) -> Option<Rc<Routine>> {
        let (schema, name) = (self.home_of(function)?, function.text("proname"));
        let (result, result_domain) = type_or_oid(function.oid("prorettype"));
        let hints = PlannerHints {
            cost: function.text("procost").parse().ok(),
            rows: function.text("prorows").parse().ok().filter(|_| function.flag("proretset")),
            parallel: ["safe", "restricted"]
                .into_iter()
                .find(|it| it[..1] == *function.text("proparallel"))
                .map(Into::into),
            leakproof: function.flag("proleakproof"),
        };
        Some(Rc::new(Routine {
            oid: function.oid("oid"),
            schema,
            parameters: parameters(function),
            result,
            result_domain,
            returns_set: function.flag("proretset"),
            strict: function.flag("proisstrict"),
            volatility: match function.text("provolatile") {
                "i" => Volatility::Immutable,
                "s" => Volatility::Stable,
                _ => Volatility::Volatile,
            },
            hints,
            ..Routine::new(name, Language::Sql, name.into())
        }))
    }

    /// Users' routines, and then the built-in ones.
    pub(super) fn all_routines(&self) -> impl Iterator<Item = Rc<Routine>> {
        self.catalog.routines().cloned().chain(FUNCTIONS.all().filter_map(|it| self.as_routine(it)))
    }

    pub(super) fn any_routine(&self, oid: Oid) -> Option<Rc<Routine>> {
        self.catalog.routine(oid).cloned().or_else(|| self.as_routine(FUNCTIONS.get(oid)?))
    }

    /// A table that has nothing but built-in objects.
    pub(super) fn list(&self, list: &'static List, rows: &mut Rows) {
        for (entry, schema) in self.present(list) {
            rows.start_with(entry);
            match rows.table.name {
                "pg_operator" => row!(rows + oprnamespace: schema, oprowner: FOUNDER),
                "pg_ts_parser" => row!(rows + prsnamespace: schema),
                _ => {}
            }
        }
    }
}
