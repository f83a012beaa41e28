//! Which names an expression can see.

use std::rc::Rc;

use parser::ast;
use types::{Error, Result, Text, Type, code};

use super::window::PendingWindow;
use super::{Binder, Output};
use crate::plan::expression::{Expr, Op, Slot};
use crate::plan::{AggregateCall, Layout, SetCall};

/// One SELECT, or one write.
#[derive(Default)]
pub struct Level {
    pub relations: Vec<Relation>,
    /// The part being bound, as errors call it.
    pub clause: &'static str,
    pub allows: Allows,
    pub aggregates: Vec<AggregateCall>,
    pub windows: Vec<PendingWindow>,
    pub named_windows: Vec<ast::WindowDef>,
    pub sets: Vec<SetCall>,
    /// Each call of GROUPING, with the slot of its result.
    pub groupings: Vec<(Slot, Vec<Expr>)>,
    /// Present if this is a write through a view.
    pub written_view: Option<super::view::WrittenView>,
    /// The relations whose whole rows are used outside aggregates, after any grouping.
    pub whole_rows: Vec<Relation>,
    /// Its FROM names the last round of a recursive query.
    pub is_recursive: bool,
    /// Slots from this one on belong to this level or to those within it.
    pub first_slot: Slot,
}

/// Which special calls a clause may have. Each allows those before it.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Allows {
    #[default]
    Scalars,
    Aggregates,
    Everything,
}

#[derive(Clone, Default)]
pub struct Relation {
    /// Empty for the columns of a join without an alias.
    pub name: Text,
    pub columns: Vec<Output>,
    /// Within a view: those that were added after it was made, which only a whole row shows.
    pub later_columns: Vec<Output>,
    /// A system table's `tableoid` or an inserted row's `xmax`, which only its name shows.
    pub hidden_column: Option<Output>,
    /// The type of its whole row, unless that is `record`.
    pub row_type: Option<Type>,
    /// Its columns are shown through a join, and here only by their qualified names.
    pub qualified_only: bool,
    /// If it is a table: the table, and the slot of its first column.
    pub table: Option<(Rc<Layout>, Slot)>,
    /// If it is a view or a subquery.
    pub lockable: Option<Rc<super::lock::Lockable>>,
    /// It is a function with one column, for which its bare name stands.
    pub is_scalar: bool,
    pub is_join: bool,
    /// On the outer side of a join: something that is NULL just when the relation has no row.
    pub presence: Option<Expr>,
    /// It is a function, VALUES or a CTE, which FOR UPDATE passes over.
    pub is_constant: bool,
}

impl Relation {
    fn nameable(&self) -> impl Iterator<Item = &Output> {
        self.columns.iter().chain(&self.hidden_column)
    }

    pub fn as_record(&self) -> Expr {
        let columns = || self.columns.iter().chain(&self.later_columns);
        // An alias does not rename the fields of a table's row.
        let names = match &self.table {
            Some((layout, _)) => {
                layout.table.visible().map(|(_, column)| column.name.as_str().into()).collect()
            }
            _ => columns().map(|column| column.name.clone()).collect(),
        };
        let values = columns().map(|column| column.value.clone()).collect();
        let ty = self.row_type.unwrap_or(Type::RECORD);
        let record = Expr::new(Op::Record(names), values, ty);
        let Some(presence) = &self.presence else { return record };
        let is_absent = Expr::test(Op::IsNull, vec![presence.clone()]);
        Expr::new(Op::Case, vec![is_absent, Expr::null(ty), record], ty)
    }
}

/// The columns that `*` stands for.
pub fn unqualified(relations: &[Relation]) -> impl Iterator<Item = &Output> {
    relations.iter().filter(|relation| !relation.qualified_only).flat_map(|relation| &relation.columns)
}

pub fn only_match<'a>(columns: impl Iterator<Item = &'a Output>, name: &str) -> Result<Option<&'a Output>> {
    let mut matches = governor::paced(columns).filter(|column| column.name == name);
    match (matches.next(), matches.next()) {
        (first, None) => Ok(first),
        _ => Err(Error::new(code::AMBIGUOUS_COLUMN, format!("column reference \"{name}\" is ambiguous"))),
    }
}

impl Binder<'_> {
    pub(super) fn level(&mut self) -> &mut Level {
        self.levels.last_mut().expect("expressions are bound within a level")
    }

    pub(super) fn within_level<T>(&mut self, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.check_size()?;
        self.levels.push(Level { first_slot: self.slots.len(), ..Level::default() });
        let bound = bind(self);
        self.levels.pop();
        bound
    }

    pub(super) fn within_clause<T>(
        &mut self,
        clause: &'static str,
        allows: Allows,
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let level = self.level();
        let outer =
            (std::mem::replace(&mut level.clause, clause), std::mem::replace(&mut level.allows, allows));
        let bound = bind(self);
        (self.level().clause, self.level().allows) = outer;
        bound
    }

    /// Binds with the first `count` relations of this level out of sight.
    pub(super) fn hiding<T>(&mut self, count: usize, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let hidden: Vec<_> = self.level().relations.drain(..count).collect();
        let bound = bind(self);
        self.level().relations.splice(..0, hidden);
        bound
    }

    pub(super) fn add_relation(&mut self, relation: Relation) -> Result<()> {
        let relations = &mut self.level().relations;
        if !relation.name.is_empty()
            && governor::paced(relations.iter()).any(|other| other.name == relation.name)
        {
            let message = format!("table name \"{}\" specified more than once", relation.name);
            return Err(Error::new(code::DUPLICATE_ALIAS, message));
        }
        relations.push(relation);
        Ok(())
    }

    pub(super) fn relation(&self, name: &str) -> Result<&Relation> {
        let mut relations = governor::paced(self.levels.iter().rev().flat_map(|level| &level.relations));
        relations.find(|relation| relation.name == name).ok_or_else(|| {
            Error::new(code::UNDEFINED_TABLE, format!("missing FROM-clause entry for table \"{name}\""))
        })
    }

    pub(super) fn whole_row(&mut self, name: &str) -> Result<Expr> {
        let relation = self.relation(name)?.clone();
        if relation.is_scalar {
            return Ok(relation.columns[0].value.clone());
        }

        let record = relation.as_record();
        let level = self.levels.iter_mut().rfind(|level| level.relations.iter().any(|own| own.name == name));
        level
            .filter(|level| level.allows > Allows::Scalars)
            .into_iter()
            .for_each(|level| level.whole_rows.push(relation.clone()));
        Ok(record)
    }

    pub(super) fn column(&mut self, names: &[&str]) -> Result<Expr> {
        let missing = |name| match names {
            [.., own] if catalog::SYSTEM_COLUMNS.contains(own) => {
                Error::unsupported(format_args!("the system column {own}"))
            }
            _ => Error::new(code::UNDEFINED_COLUMN, format!("column {name} does not exist")),
        };
        match *names {
            [.., relation, name] => only_match(self.relation(relation)?.nameable(), name)?
                .map(|column| column.value.clone())
                .ok_or_else(|| missing(format!("{relation}.{name}"))),
            [name] => {
                for level in self.levels.iter().rev() {
                    let hidden = level.relations.iter().flat_map(|relation| &relation.hidden_column);
                    if let Some(column) = only_match(unqualified(&level.relations).chain(hidden), name)? {
                        return Ok(column.value.clone());
                    }
                }
                self.whole_row(name).map_err(|_| missing(format!("\"{name}\"")))
            }
            [] => Err(parser::malformed()),
        }
    }
}
