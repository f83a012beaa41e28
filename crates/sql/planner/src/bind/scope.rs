//! Which names an expression can see.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;

use parser::{Name, ast, refuse};
use types::{Error, Result, Text, Type, code};

use super::window::PendingWindow;
use super::{Binder, Output};
use crate::plan::expression::{Expr, Op, Slot};
use crate::plan::{AggregateCall, Layout, SetCall};

/// One SELECT, or one write.
#[derive(Default)]
pub struct Level {
    pub relations: Vec<Relation>,
    /// A new relation may have the name of one before this place.
    pub first_rival: usize,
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
    /// Present if this is a write in stored SQL.
    pub target: Option<super::body::Target>,
    /// The relations whose whole rows are used outside aggregates, after any grouping.
    pub whole_rows: Vec<Relation>,
    /// Its FROM names the last round of a recursive query.
    pub is_recursive: bool,
    /// Slots from this one on belong to this level or to those within it.
    pub first_slot: Slot,
    /// It is no write, and so may run many times.
    pub is_query: bool,
    /// Changes each time that the query runs, if a subquery needs to know.
    pub run: Option<Slot>,
    /// Its select list has been bound, so a call that is written again means the one there.
    pub has_outputs: bool,
    /// The FROM of a SELECT is being bound.
    pub is_in_from: bool,
    /// A subquery there locks the nullable side of a join, so a condition of this query must rule out its NULLs.
    pub has_doubtful_lock: bool,
    /// An inner join there shows its right side's column of USING.
    pub has_right_side_shown: bool,
    /// One shows its left side's, where PostgreSQL has the right side's.
    pub has_right_side_hidden: bool,
    pub right_sides: RightSides,
    /// A cast has been dropped, split or moved, so that keys are found just where PostgreSQL finds them.
    pub has_respelt_cast: bool,
    /// None is, as in earlier releases.
    pub keeps_written_casts: bool,
    pub grouping: Grouping,
    pub has_distinct: bool,
    /// If it has keys, or within an aggregate: the text of each of its subqueries, by id.
    pub subquery_texts: BTreeMap<usize, String>,
    /// Likewise the keys so far that have a subquery, and are no output.
    pub keys_with_subqueries: Vec<Expr>,
    /// If it has a GROUP BY: the outputs and sort keys that are written as a column and no more.
    pub bare_columns: Vec<Expr>,
    /// Likewise the columns within expressions to which PostgreSQL surely adds no cast.
    pub bare_operands: Vec<Expr>,
    /// The columns that are cast twice in a row, so that their type in the end tells nothing of the first cast.
    pub recast_columns: crate::plan::Slots,
    /// The keys that are more than a column or its cast.
    pub computed_keys: Vec<Expr>,
    /// The slot of each column that is a key, or of which a cast is, and then the type of that cast.
    pub column_keys: Vec<(Slot, Option<Type>)>,
}

/// A [clause](Level::clause).
pub const AGGREGATES_ARGUMENTS: &str = "an aggregate's arguments";

/// Where an inner join shows its right side's column of USING, if PostgreSQL's does.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum RightSides {
    /// As in earlier releases.
    Nowhere,
    /// Where equal values can look different, or where grouping sets make one of them NULL.
    #[default]
    WhereItMatters,
    Everywhere,
}

/// What a query's GROUP BY has.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Grouping {
    #[default]
    None,
    Keys,
    /// GROUPING SETS, ROLLUP or CUBE.
    Sets,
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
    /// Present if it goes by its own name, to which a column's name may then add the schema.
    pub home: Option<Home>,
    pub columns: Vec<Output>,
    /// Within a view: those that were added after it was made, which only a whole row shows.
    pub later_columns: Vec<Output>,
    /// A system table's `tableoid` or an inserted row's `xmax`, which only its name shows.
    pub hidden_column: Option<Output>,
    /// The type of its whole row, unless that is `record`.
    pub row_type: Option<Type>,
    /// If it is a view, or a call that gives a row type: the names of its columns, which no alias changes in a whole row.
    pub field_names: Option<Rc<[Text]>>,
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
    /// If it is the target of a write: whether any name has stood for its row or for one of its columns.
    pub is_read: Option<Rc<Cell<bool>>>,
}

/// The schema of a table, a view or a sequence.
#[derive(Clone)]
pub struct Home {
    schema: Text,
    /// FROM has named it, as opposed to the search path.
    is_written: bool,
    /// Where FROM names the relation.
    pub location: i32,
}

impl Home {
    /// That of the table to which an expression belongs.
    pub fn unwritten(schema: &str) -> Home {
        Home { schema: schema.into(), is_written: false, location: -1 }
    }
}

impl Relation {
    /// Two of one name may stand side by side only if they are of different schemas.
    fn clashes_with(&self, other: &Relation) -> bool {
        let homes = self.home.as_ref().zip(other.home.as_ref());
        self.name == other.name && homes.is_none_or(|(own, other)| own.schema == other.schema)
    }

    pub fn note_read(&self) {
        self.is_read.iter().for_each(|is_read| is_read.set(true));
    }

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
            _ if let Some(names) = &self.field_names => names.clone(),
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
        let Level { relations, first_rival, .. } = self.level();
        if !relation.name.is_empty()
            && governor::paced(&relations[*first_rival..]).any(|it| it.clashes_with(&relation))
        {
            let message = format!("table name \"{}\" specified more than once", relation.name);
            return Err(Error::new(code::DUPLICATE_ALIAS, message));
        }
        relations.push(relation);
        Ok(())
    }

    /// Where `relation` is, which a statement has named as `written`. An alias hides that, and a WITH query has none.
    pub(super) fn home_of(&self, written: &ast::RangeVar, relation: &Relation) -> Option<Home> {
        let name = Some(Name::of(written)).filter(|_| written.alias.is_none() && !relation.is_constant)?;
        let found = || match relation.row_type.and_then(Type::composite_id) {
            Some(oid) => self.catalog.get(oid),
            None => self.catalog.find(catalog::Among::Relations, name, &self.search_path),
        };
        let schema = match (name.schema, catalog::system::find(self.catalog, name, &self.search_path)) {
            (Some(schema), _) => self.proper_schema_name(schema),
            (None, Some(table)) => {
                catalog::system::SYSTEM_SCHEMAS.iter().find(|it| it.0 == table.schema())?.1
            }
            (None, None) => self.catalog.schema_name(found()?.identity().1),
        };
        Some(Home { schema: schema.into(), is_written: name.schema.is_some(), location: written.location })
    }

    /// The temporary schema has two names.
    fn proper_schema_name<'n>(&'n self, name: &'n str) -> &'n str {
        self.catalog.named(0, name).map_or(name, |schema| schema.identity().2)
    }

    pub(super) fn relation(&self, name: Name) -> Result<&Relation> {
        self.find_relation(name).map(|(_, relation)| relation)
    }

    /// The innermost relation that `name` may mean, after the place of its level.
    fn find_relation(&self, name: Name) -> Result<(usize, &Relation)> {
        refuse([(!self.catalog.is_home_of(name), "a reference to another database")])?;
        let innermost = |is_meant: &dyn Fn(&Relation) -> bool| {
            for (depth, level) in self.levels.iter().enumerate().rev() {
                let mut meant =
                    governor::paced(&level.relations).filter(|it| it.name == name.name && is_meant(it));
                match (meant.next(), meant.next()) {
                    (None, _) => {}
                    (Some(only), None) => return Ok(Some((depth, only))),
                    _ => {
                        let message = format!("table reference \"{}\" is ambiguous", name.name);
                        return Err(Error::new(code::AMBIGUOUS_ALIAS, message));
                    }
                }
            }
            Ok(None)
        };
        let schema = name.schema.map(|schema| self.proper_schema_name(schema));
        let is_in_schema =
            |it: &Relation| it.home.as_ref().is_some_and(|home| Some(home.schema.as_str()) == schema);
        let mut found = innermost(&|it| schema.is_none() || is_in_schema(it))?;
        let is_new_in_table = self.row_width.is_some() && self.is_noting() && !self.is_lenient();
        if found.is_none() && self.is_in_stored_text() && !is_new_in_table {
            // The name was right when it was written. Its table has since been moved, or its schema renamed.
            found =
                innermost(&|it| it.home.as_ref().map_or(self.levels.len() == 1, |home| !home.is_written))?;
        }
        found.inspect(|(_, relation)| relation.note_read()).ok_or_else(|| {
            let message = format!("missing FROM-clause entry for table \"{}\"", name.name);
            Error::new(code::UNDEFINED_TABLE, message)
        })
    }

    pub(super) fn whole_row(&mut self, name: Name) -> Result<Expr> {
        let (depth, relation) =
            self.find_relation(name).map(|(depth, relation)| (depth, relation.clone()))?;
        if relation.is_scalar {
            return Ok(relation.columns[0].value.clone());
        }

        let record = relation.as_record();
        if self.levels[depth].allows > Allows::Scalars {
            self.levels[depth].whole_rows.push(relation);
        }
        Ok(record)
    }

    /// Takes back the last [`Self::whole_row`], of which only a column is wanted.
    pub(super) fn forget_whole_row(&mut self, name: Name) -> Result<()> {
        let depth = self.find_relation(name)?.0;
        let level = &mut self.levels[depth];
        level.whole_rows.pop_if(|row| level.allows > Allows::Scalars && row.name == name.name);
        Ok(())
    }

    pub(super) fn column(&mut self, names: &[&str]) -> Result<Expr> {
        let missing = |name| match names {
            [.., own] if catalog::SYSTEM_COLUMNS.contains(own) => {
                Error::unsupported(format_args!("the system column {own}"))
            }
            _ => Error::new(code::UNDEFINED_COLUMN, format!("column {name} does not exist")),
        };
        match *names {
            [ref qualifier @ .., name] if let [.., relation] = qualifier => {
                only_match(self.relation(Name::from_parts(qualifier)?)?.nameable(), name)?
                    .map(|column| column.value.clone())
                    .ok_or_else(|| missing(format!("{relation}.{name}")))
            }
            [name] => {
                for level in self.levels.iter().rev() {
                    let hidden = level.relations.iter().flat_map(|relation| &relation.hidden_column);
                    if let Some(column) = only_match(unqualified(&level.relations).chain(hidden), name)? {
                        let has_it = |it: &&Relation| {
                            it.is_read.is_some() && it.nameable().any(|own| own.name == name)
                        };
                        level.relations.iter().filter(has_it).for_each(Relation::note_read);
                        return Ok(column.value.clone());
                    }
                }
                self.whole_row(Name::bare(name)).map_err(|_| missing(format!("\"{name}\"")))
            }
            _ => Err(parser::malformed()),
        }
    }
}
