//! Bodies that may have been written as `BEGIN ATOMIC` or `RETURN`, although they are stored as strings.
//!
//! Before cluster version 9, such a body was kept as the deparser printed it, with its author's search path as a setting
//! if it needed one. A body in quotes may look just the same. So it cannot be bound for good, which would make it follow
//! a table that is renamed away. Nor can it be left to its caller's path.
//!
//! Invariant: no caller chooses what a *doubtful* body's names mean, and no change of schema makes its two readings differ.

use std::rc::Rc;

use catalog::{Conditions, Meaning, Object, Oid, Routine, Sql, StandardBody, TEMPORARY_SCHEMA};
use parser::{Syntax, parse, statement_text};
use types::{Error, Result, code};

use super::Binder;

/// What a doubtful body means in one catalog.
pub struct Reading {
    path: Rc<[String]>,
    names: Vec<Named>,
}

#[derive(PartialEq)]
enum Named {
    Object(Oid),
    Column(Oid, usize),
    Other(Meaning),
}

impl Reading {
    /// Whether `later` names the same, but for further columns, which a `*` brings.
    pub fn is_kept_by(&self, later: &Reading) -> bool {
        let count =
            |reading: &Reading, name| governor::paced(&reading.names).filter(|it| *it == name).count();
        self.names.iter().chain(&later.names).all(|name| match name {
            Named::Column(..) => count(self, name) <= count(later, name),
            _ => count(self, name) == count(later, name),
        })
    }

    /// Whether all that it names is there.
    pub fn survives_in(&self, catalog: &catalog::Catalog) -> bool {
        self.names.iter().all(|name| match *name {
            Named::Object(oid) => catalog.exists(oid),
            Named::Column(oid, place) => catalog
                .get(oid)
                .and_then(Object::placed_fields)
                .is_none_or(|mut it| it.any(|it| it.0 == place)),
            Named::Other(_) => true,
        })
    }

    fn objects(&self) -> impl Iterator<Item = Oid> {
        self.names.iter().filter_map(|name| if let Named::Object(oid) = name { Some(*oid) } else { None })
    }
}

/// Whether the body of `routine` may be a doubtful one.
pub fn looks_standard(routine: &Routine) -> bool {
    use Syntax::{DeleteStmt, InsertStmt, MergeStmt, SelectStmt, UpdateStmt};
    let print = |statement: &Syntax| match statement {
        SelectStmt(_) | InsertStmt(_) | UpdateStmt(_) | DeleteStmt(_) | MergeStmt(_) => {
            statement_text(statement).ok()
        }
        _ => None,
    };
    let printed = || parse(&routine.body).ok()?.iter().map(print).collect::<Option<Vec<_>>>();
    routine.may_have_lost_its_standard_body()
        && printed().is_some_and(|statements| statements.join("; ") == routine.body)
}

/// A `WITH` might write.
fn is_plain_query(routine: &Routine) -> bool {
    let is_plain = |it: &Syntax| matches!(it, Syntax::SelectStmt(query) if query.with_clause.is_none());
    parse(&routine.body).is_ok_and(|statements| statements.iter().all(is_plain))
}

fn own_path(routine: &Routine) -> Option<&str> {
    routine.settings.iter().find(|setting| setting.0 == "search_path").map(|setting| &*setting.1)
}

fn with_temporary_schema_last(path: &[String]) -> Rc<[String]> {
    path.iter()
        .filter(|schema| *schema != TEMPORARY_SCHEMA)
        .cloned()
        .chain([TEMPORARY_SCHEMA.into()])
        .collect()
}

impl Binder<'_> {
    /// The path for the body of a routine that is being called.
    pub(super) fn path_for_body(&self, routine: &Routine) -> Result<Rc<[String]>> {
        // To resolve a call takes only the type of its result.
        if self.resolving.is_some() || !looks_standard(routine) {
            return Ok(self.search_path.clone());
        } else if own_path(routine).is_some() {
            return self.own_path_for_body(routine);
        }
        Ok(self.read_without_path(routine)?.map_or_else(|| self.search_path.clone(), |reading| reading.path))
    }

    /// A body in quotes finds the session's temporary objects first, and a standard one never does. Where that makes a
    /// difference, either guess could write to the wrong table.
    fn own_path_for_body(&self, routine: &Routine) -> Result<Rc<[String]>> {
        let path = self.search_path.clone();
        if self.is_surely_in_quotes(routine, &path)? {
            return Ok(path);
        }
        let Some(standard) = self.read_along(routine, with_temporary_schema_last(&path))? else {
            return Ok(path);
        };
        // A caller must not be able to put anything in the place of what a definer reads.
        if (routine.security_definer && is_plain_query(routine)) || self.read_along(routine, path)?.is_some()
        {
            return Ok(standard.path);
        }
        let message =
            format!("a temporary object makes a name in {} {} ambiguous", routine.kind(), routine.name);
        Err(Error::new(code::FEATURE_NOT_SUPPORTED, message)
            .with_detail("It was stored in a form that does not tell a standard body from one in quotes.")
            .with_hint("After `ledgerline upgrade`, define it again with CREATE OR REPLACE."))
    }

    /// A standard body that needed a path was given one with the temporary schema last, whatever it had asked for.
    fn is_surely_in_quotes(&self, routine: &Routine, own_path: &[String]) -> Result<bool> {
        Ok(own_path.iter().rev().skip(1).any(|schema| schema == TEMPORARY_SCHEMA)
            && self.read_along(routine, self.catalog.path_of([]))?.is_none())
    }

    /// `None` unless the body is doubtful, and can be bound. `split` reads the value of a `search_path`.
    pub fn read_doubtful_body(
        &self,
        routine: &Routine,
        split: impl Fn(&str) -> Result<Rc<[String]>>,
    ) -> Result<Option<Reading>> {
        match own_path(routine) {
            _ if !looks_standard(routine) => Ok(None),
            Some(path) if self.is_surely_in_quotes(routine, &split(path)?)? => Ok(None),
            Some(path) => self.read_along(routine, with_temporary_schema_last(&split(path)?)),
            None => self.read_without_path(routine),
        }
    }

    /// Its author's path is unknown. That may have had better matches for its calls, so the usual schemas count too,
    /// unless somebody has put one there who is neither the routine's owner nor a superuser.
    fn read_without_path(&self, routine: &Routine) -> Result<Option<Reading>> {
        let catalog = self.catalog;
        let Some(bare) = self.read_along(routine, catalog.path_of([]))? else { return Ok(None) };
        let usual = self.usual_path_of(routine);
        let is_trusted = |oid| {
            bare.objects().any(|known| known == oid)
                || catalog.acts_as(catalog.owner(oid), catalog.owner(routine.oid))
        };
        let wide = self.read_along(routine, usual)?.filter(|wide| wide.objects().all(is_trusted));
        Ok(wide.or(Some(bare)))
    }

    /// The schemas in which the author of a body most likely had its names looked up.
    pub fn usual_path_of(&self, routine: &Routine) -> Rc<[String]> {
        let usual = [routine.schema].into_iter().chain(self.catalog.schema_oid("public"));
        self.catalog.path_of(usual.chain(self.catalog.extensions().map(|(schema, _)| schema.oid)))
    }

    fn read_along(&self, routine: &Routine, path: Rc<[String]>) -> Result<Option<Reading>> {
        let standard_body =
            Some(StandardBody { statements: Sql::draft(&routine.body), is_expression: false });
        let mut object = Object::from(Routine { standard_body, ..routine.clone() });
        let binder = Binder::new(self.context, self.catalog).unrestricted().along(path.clone());
        match binder
            .resolver(Conditions { search_path: Vec::new(), settings: None }, routine.rules)
            .lenient()
            .object(&mut object)
        {
            Err(error) if ["53", "54", "57"].contains(&&error.code.as_str()[..2]) => return Err(error),
            Err(_) => return Ok(None),
            Ok(()) => {}
        }
        let mut names = Vec::new();
        for meaning in object.sql().into_iter().flat_map(|(_, sql)| sql.meanings()) {
            match meaning {
                Meaning::Source(source) => {
                    names.push(Named::Object(source.oid));
                    names.extend(source.used.iter().map(|&place| Named::Column(source.oid, place)));
                }
                Meaning::Routine(oid) | Meaning::Type(oid) => names.push(Named::Object(*oid)),
                Meaning::TargetColumn { of, place, .. } | Meaning::Field { of, place, .. } => {
                    names.push(Named::Column(*of, *place))
                }
                Meaning::Parameter { .. } | Meaning::OfExtension(..) => {
                    names.push(Named::Other(meaning.clone()))
                }
                _ => {}
            }
        }
        let is_temporary =
            |oid| self.catalog.get(oid).is_some_and(|it| self.catalog.is_temporary(it.identity().1));
        Ok(Some(Reading { path, names }).filter(|reading| !reading.objects().any(is_temporary)))
    }
}
