//! Resolves drafts of stored SQL: binds them under their author's settings, and keeps what that has found.
//!
//! A first pass may only edit the text, to spread out `*` and to spell out the names of outputs that would follow a
//! function's or a type's. The next has nothing left to edit, and gives the references.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;

use catalog::{
    Column, Conditions, ExtensionPart, Holder, Meaning, Object, Reference, Resolution, Rules, Sql, Table,
    View, literal_value,
};
use parser::{Syntax, Tokens, ast, malformed, node, parse, refuse, replace_spans, statement_text, unpack};
use types::{Category, Error, Result, Type, code, quote_identifier, quote_literal};

use super::query::column_name;
use super::{Binder, Query};
use crate::plan::Slots;
use crate::plan::expression::Slot;

/// One edit can call for another, as when a `*` is spread out beneath an output that is named after it.
const MOST_PASSES: usize = 8;

/// What binding has found in one draft. Each item has the byte at which it starts.
#[derive(Default)]
pub(super) struct Notes {
    pub meanings: Vec<(usize, Meaning)>,
    pub parts: Vec<(usize, Part, Meaning)>,
    pub edits: Vec<(usize, Edit)>,
    /// For each column of each source, its place and its slot.
    pub source_slots: Vec<(usize, usize, Slot)>,
    pub named_slots: Slots,
    /// For each name that starts with that of a source: where the source is, and the rest of the name.
    pub qualifiers: Vec<(usize, usize, String)>,
    /// The sources that only their schemas tell from others.
    pub rival_sources: BTreeSet<usize>,
    /// For each field of a row type: where its record is, and how many fields are selected from that before it.
    pub fields: Vec<(usize, usize, Meaning)>,
    /// The calls in FROM that give a row type, and whether they are listed in ROWS FROM.
    pub results: Vec<(usize, bool, catalog::Results)>,
    /// For each column of those calls: where they start, its slot, and the field that it is.
    pub result_fields: Vec<(usize, Slot, Meaning)>,
    /// The strings that are read as types which need no reference, with those types.
    pub plain_literals: BTreeMap<usize, Vec<Type>>,
    /// The strings that another session would read otherwise.
    pub unsteady_literals: BTreeSet<usize>,
}

/// Some of the text that starts at a location.
#[derive(Clone, Copy)]
pub(super) enum Part {
    /// The first so many of a dotted name.
    Words(usize),
    /// The name in this place of a list in parentheses.
    Item(usize),
}

pub(super) enum Edit {
    /// The name that starts here.
    Replace(String),
    /// Give an alias to the output that starts here.
    NameOutput(String),
    /// Likewise to a call in FROM, which may be the only one of a ROWS FROM.
    NameSource(String, bool),
    /// Make an output for each of these fields, of the `(record).*` that starts here.
    SpreadFields(Vec<String>),
    /// Likewise in a row. The `*` comes after so many fields that are selected from the value here.
    SpreadFieldsInRow(usize, Vec<String>),
    /// Put this column in the place of the whole row that starts here, and of the field that is selected from it.
    FieldAsColumn { column: String, is_renamed: bool },
    /// Give each item of its IN list a copy of the literal or the row that starts here, so that each copy has one type.
    SpreadList,
    /// Likewise each bound of its BETWEEN.
    SpreadBetween,
    /// Write the `field(row)` that starts here as `(row).field`.
    CallAsField,
}

/// One pass over some drafts.
pub(super) struct Resolving {
    pub conditions: Rc<Conditions>,
    pub is_lenient: bool,
    pub rules: Rules,
    drafts: Vec<(Rc<str>, Rc<RefCell<Notes>>)>,
}

impl Resolving {
    /// Two drafts may have the same text, and so each is known by where its text is.
    pub fn notes_for(&self, sql: &Sql) -> Option<Rc<RefCell<Notes>>> {
        let is_it = |(text, _): &&(Rc<str>, _)| sql.is_draft() && Rc::ptr_eq(text, &sql.text);
        self.drafts.iter().find(is_it).map(|(_, notes)| notes.clone())
    }
}

/// Resolves the drafts of one author.
pub struct Resolver<'a> {
    binder: Binder<'a>,
    conditions: Rc<Conditions>,
    is_lenient: bool,
    rules: Rules,
}

impl<'a> Binder<'a> {
    /// This binder must have the author's search path, and its context the author's settings.
    pub fn resolver(self, conditions: Conditions, rules: Rules) -> Resolver<'a> {
        Resolver { binder: self, conditions: Rc::new(conditions), is_lenient: false, rules }
    }

    /// The columns of a view of `select`.
    pub fn describe_view(mut self, select: &Syntax) -> Result<Vec<Column>> {
        self.is_describing = true;
        let mut query: Query = self.within_level(|binder| binder.statement(select))?;
        if !self.parameters.is_empty() {
            return Err(Error::new(code::UNDEFINED_PARAMETER, "there is no parameter $1"));
        }
        // The view's columns would change with the table's.
        let has_rows_of_table = self.callees.borrow().iter().any(|routine| routine.row_of.is_some());
        refuse([(has_rows_of_table, "a view of a function that returns a table's rows")])?;
        self.settle_outputs(&mut query)?;
        let columns = query.outputs.iter().map(|output| self.describe(output));
        columns.map(|column| column.require_collation().map(|()| column.to_column())).collect()
    }
}

impl Resolver<'_> {
    /// For SQL that is stored already, and so must not be refused. A literal that cannot be given one value stays text.
    pub fn lenient(self) -> Self {
        Resolver { is_lenient: true, ..self }
    }

    /// Binds drafts as they will be bound when they are resolved, but leaves them drafts.
    pub fn preview(&self) -> Binder<'_> {
        self.binder_for(&self.pass(std::iter::empty()))
    }

    /// Resolves every draft that `object` has.
    pub fn object(&self, object: &mut Object) -> Result<()> {
        let mut holders: Vec<_> = object.sql().iter().filter(|it| it.1.is_draft()).map(|it| it.0).collect();
        holders.dedup();
        holders.into_iter().try_for_each(|holder| self.part(object, holder))
    }

    pub fn table(&self, table: &mut Table) -> Result<()> {
        let mut object = Object::from(table.clone());
        self.object(&mut object)?;
        let Object::Table(resolved) = object else { return Err(malformed()) };
        *table = Rc::unwrap_or_clone(resolved);
        Ok(())
    }

    /// Resolves the drafts of one holder.
    pub fn part(&self, object: &mut Object, holder: Holder) -> Result<()> {
        let known_sources =
            object.sql().first().map(|(_, sql)| sql.known_sources.clone()).unwrap_or_default();
        self.part_as_written(object, holder)?;
        let Object::View(view) = object else { return Ok(()) };
        let Some(text) = with_named_outputs(view)? else { return Ok(()) };
        Rc::make_mut(view).query =
            Sql { known_sources, asked_rules: view.query.rules(), ..Sql::draft(&text) };
        self.part_as_written(object, holder)
    }

    fn part_as_written(&self, object: &mut Object, holder: Holder) -> Result<()> {
        for _ in 0..MOST_PASSES {
            let is_wanted = |(own, sql): &(Holder, &Sql)| *own == holder && sql.is_draft();
            let resolving = self.pass(object.sql().iter().filter(|it| is_wanted(it)).map(|it| it.1));
            if resolving.drafts.is_empty() {
                return Ok(());
            }
            self.binder_for(&resolving).bind_part(object, holder)?;
            object.sql_mut().into_iter().try_for_each(|sql| self.apply(&resolving, sql))?;
        }
        Err(malformed())
    }

    /// An expression over the rows of `table` that the table itself does not hold.
    pub fn row_expression(
        &self,
        table: &Table,
        clause: &'static str,
        sql: &mut Sql,
        to: &Column,
    ) -> Result<()> {
        for _ in 0..MOST_PASSES {
            if !sql.is_draft() {
                return Ok(());
            }
            let resolving = self.pass([&*sql].into_iter());
            let mut binder = self.binder_for(&resolving).over_table(table);
            let value = binder.stored_expression(clause, sql)?;
            binder.assign(value, to)?;
            self.apply(&resolving, sql)?;
        }
        Err(malformed())
    }

    /// The text of the draft `sql`, which `holder` has, with a cast after each string that gets its type from what is around it.
    pub fn with_casts(
        &self,
        object: &Object,
        holder: Holder,
        sql: &Sql,
        name_of: impl Fn(Type) -> String,
    ) -> Result<String> {
        let resolving = self.pass([sql].into_iter());
        self.binder_for(&resolving).bind_part(object, holder)?;
        let (notes, tokens) =
            (resolving.notes_for(sql).ok_or_else(malformed)?.take(), Tokens::of(&sql.text)?);
        let mut edits = Vec::new();
        for (start, types) in governor::paced(notes.plain_literals) {
            // The grammar makes strings of some words, and the field of EXTRACT can have no cast.
            let (before, rest) = sql.text.split_at(start);
            let is_quoted = rest.starts_with('\'') || rest.starts_with("E'");
            if let Some(ty) = super::declared::common(types.into_iter())
                && ty.array().or(ty.element()).is_some()
                && is_quoted
                && !before.ends_with("extract (")
                && let end = tokens.name(start)?.end
                && !sql.text[end..].starts_with("::")
            {
                edits.push((end..end, format!("::{}", name_of(ty))));
            }
        }
        Ok(replace_spans(&sql.text, edits))
    }

    fn pass<'s>(&self, drafts: impl Iterator<Item = &'s Sql>) -> Rc<Resolving> {
        let drafts = drafts.map(|sql| (sql.text.clone(), Rc::default())).collect();
        Rc::new(Resolving {
            conditions: self.conditions.clone(),
            is_lenient: self.is_lenient,
            rules: self.rules,
            drafts,
        })
    }

    fn binder_for(&self, resolving: &Rc<Resolving>) -> Binder<'_> {
        Binder { resolving: Some(resolving.clone()), stored_depth: 0, ..self.binder.for_stored() }
    }

    /// Makes the edits that a pass has asked for, or if there are none, gives `sql` its references.
    fn apply(&self, resolving: &Resolving, sql: &mut Sql) -> Result<()> {
        let Some(notes) = resolving.notes_for(sql).map(|notes| notes.take()) else { return Ok(()) };
        let tokens = Tokens::of(&sql.text)?;
        let edit = |(start, edit): &(usize, Edit)| {
            // As the deparser would write them, so that a restored dump is dumped as the same text.
            let (end, word, name) = match edit {
                Edit::Replace(text) => return Ok((tokens.name(*start)?, text.clone())),
                Edit::SpreadFields(names) => {
                    return spread(&sql.text, *start..tokens.end_of_output(*start)?, names);
                }
                Edit::SpreadFieldsInRow(number, names) => {
                    let star = tokens.field(*start, *number).ok_or_else(malformed)?;
                    return spread(&sql.text, tokens.start_of_item(star.start)?..star.end, names);
                }
                Edit::FieldAsColumn { column, .. } => {
                    let field = tokens.field(*start, 0).ok_or_else(malformed)?;
                    return Ok((*start..field.end, format!("{column})")));
                }
                Edit::SpreadList => return tokens.list_as_comparisons(*start),
                Edit::CallAsField => return tokens.call_as_field(*start),
                Edit::SpreadBetween => return tokens.between_as_comparisons(*start),
                Edit::NameOutput(name) => (tokens.end_of_output(*start)?, " AS ", name),
                Edit::NameSource(name, is_listed) => (tokens.end_of_source(*start, *is_listed)?, " ", name),
            };
            Ok((end..end, format!("{word}{}", quote_identifier(name))))
        };
        let edits = match notes.rival_sources.is_empty() {
            true => notes.edits.iter().map(edit).collect::<Result<_>>()?,
            false => notes.aliases_for_rivals(&tokens)?,
        };
        let edited = replace_spans(&sql.text, edits);
        if edited != *sql.text {
            let adds_parentheses = notes.edits.iter().any(|(_, edit)| {
                matches!(
                    edit,
                    Edit::FieldAsColumn { .. } | Edit::SpreadList | Edit::SpreadBetween | Edit::CallAsField
                )
            });
            sql.text = if adds_parentheses { as_deparsed(&edited)? } else { edited }.into();
            return Ok(());
        }
        let mut references = notes.references(&tokens)?;
        references.sort_by_key(|reference| (reference.span.start, reference.span.end));
        references.dedup();
        let (mut kept, mut edits) = (Vec::new(), Vec::new());
        for same in references.chunk_by(|left, right| left.span == right.span) {
            if same.len() == 1 || !matches!(same[0].meaning, Meaning::Literal { .. }) {
                kept.extend_from_slice(same);
            } else if let Some(text) = self.text_for_all(same) {
                edits.push((same[0].span.clone(), quote_literal(&text)));
            } else if !self.is_lenient {
                return Err(
                    Error::unsupported("storing a literal that is read as two types").with_hint("Cast it.")
                );
            }
        }
        let (references, edited) = (kept, replace_spans(&sql.text, edits));
        if edited != *sql.text {
            sql.text = edited.into();
            return Ok(());
        }
        let calls = references.iter().any(|reference| matches!(reference.meaning, Meaning::Routine(_)));
        let conditions = calls.then(|| self.conditions.clone());
        sql.known_sources.clear();
        sql.is_redraft = false;
        let rules = sql.asked_rules.take().unwrap_or(self.rules);
        sql.resolution = Some(Rc::new(Resolution { references, conditions, first_writer: None, rules }));
        Ok(())
    }

    /// For a time that is read as several types, as in a row's BETWEEN: a text that gives each of those values in any session.
    fn text_for_all(&self, readings: &[Reference]) -> Option<String> {
        let value = |reading: &Reference| match &reading.meaning {
            Meaning::Literal { ty, cell } if ty.category() == Category::DateTime => {
                Some((*ty, literal_value(*ty, cell).ok()?))
            }
            _ => None,
        };
        let (values, session) =
            (readings.iter().map(value).collect::<Option<Vec<_>>>()?, self.binder.context);
        let texts = values.iter().filter_map(|(ty, value)| types::to_text(value, *ty, session).ok());
        // The longest has the zone, if any has.
        let text = texts.max_by_key(String::len)?;
        values
            .iter()
            .all(|(ty, value)| types::parse_text(*ty, &text, session).as_ref() == Ok(value))
            .then_some(text)
    }
}

impl Notes {
    fn aliases_for_rivals(&self, tokens: &Tokens) -> Result<Vec<(Range<usize>, String)>> {
        let (words, mut edits) = (tokens.words(), Vec::new());
        let aliases = (1..).map(|number| format!("source_{number}")).filter(|alias| !words.contains(alias));
        for (&source, alias) in self.rival_sources.iter().zip(aliases) {
            let end = tokens.name(source)?.end;
            edits.push((end..end, format!(" {alias}")));
            for (start, _, rest) in governor::paced(&self.qualifiers).filter(|it| it.1 == source) {
                edits.push((tokens.name(*start)?, format!("{alias}{rest}")));
            }
        }
        Ok(edits)
    }

    fn references(self, tokens: &Tokens) -> Result<Vec<Reference>> {
        let all = self.meanings.iter().map(|it| &it.1).chain(self.parts.iter().map(|it| &it.2));
        let target_columns = BTreeSet::from_iter(all.filter_map(|meaning| match *meaning {
            Meaning::TargetColumn { of, place, .. } => Some((of, place)),
            _ => None,
        }));
        let part = |(start, part, meaning)| {
            let span = match part {
                Part::Words(count) => tokens.first_words(start, count)?,
                Part::Item(place) => tokens.first_words(tokens.frame_of_row(start)?[place].end, 1)?,
            };
            Ok(Reference { span, meaning })
        };
        let reference = |(start, mut meaning): (usize, Meaning)| {
            let span = match &mut meaning {
                Meaning::Source(source) if source.is_target => {
                    source.used =
                        target_columns.iter().filter(|it| it.0 == source.oid).map(|it| it.1).collect();
                    if source.has_alias { tokens.aliased_name(start, false)? } else { tokens.name(start)? }
                }
                Meaning::Source(source) => {
                    let is_used =
                        |it: &&(usize, usize, Slot)| it.0 == start && self.named_slots.contains(&it.2);
                    source.used =
                        governor::paced(&self.source_slots).filter(is_used).map(|it| it.1).collect();
                    source.used.sort_unstable();
                    source.used.dedup();
                    match source.has_alias {
                        true => tokens.aliased_name(start, !source.columns.is_empty())?,
                        false => tokens.name(start)?,
                    }
                }
                Meaning::WithQuery(_) | Meaning::Key(_) | Meaning::Positions | Meaning::Shape { .. } => {
                    start..start
                }
                Meaning::RowOf(_) | Meaning::Results(_) | Meaning::AccessItems => start..start,
                Meaning::OfExtension(_, ExtensionPart::Operator(_) | ExtensionPart::List(_)) => {
                    tokens.operator(start)?
                }
                _ => tokens.name(start)?,
            };
            Ok(Reference { span, meaning })
        };
        // A reference would give all uses of a string one type. If it means the same to everybody, it can do without.
        let stays_text = |(start, meaning): &(usize, Meaning)| {
            matches!(meaning, Meaning::Literal { .. })
                && self.plain_literals.contains_key(start)
                && !self.unsteady_literals.contains(start)
        };
        let field = |(start, number, meaning)| {
            Ok(Reference { span: tokens.field(start, number).ok_or_else(malformed)?, meaning })
        };
        // The name of a call is noted before it is known to mean an extension's version.
        let overloads = self.meanings.iter().filter(|it| matches!(it.1, Meaning::OfExtension(..)));
        let overloads = Vec::from_iter(overloads.map(|it| it.0));
        let is_outdated =
            |it: &(usize, Meaning)| matches!(it.1, Meaning::BuiltIn(_)) && overloads.contains(&it.0);
        let others =
            self.meanings.into_iter().filter(|it| !stays_text(it) && !is_outdated(it)).map(reference);
        let alias = |(start, is_listed, results)| {
            Ok(Reference {
                span: tokens.alias_of_source(start, is_listed)?,
                meaning: Meaning::Results(results),
            })
        };
        // Such a column goes by its alias, so no text stands for the field.
        let taken = self.result_fields.into_iter().filter(|(_, slot, _)| self.named_slots.contains(slot));
        let taken = taken.map(|(start, _, meaning)| Ok(Reference { span: start..start, meaning }));
        let fields = self.fields.into_iter().map(field).chain(taken);
        others
            .chain(fields)
            .chain(self.results.into_iter().map(alias))
            .chain(self.parts.into_iter().map(part))
            .collect()
    }
}

/// The edit that selects each of these fields, in place of the `(record).*` that has this `span`.
fn spread(text: &str, span: Range<usize>, names: &[String]) -> Result<(Range<usize>, String)> {
    let record = text[span.clone()].strip_suffix('*').ok_or_else(malformed)?;
    let fields: Vec<_> = names.iter().map(|name| format!("{record}{}", quote_identifier(name))).collect();
    Ok((span, fields.join(", ")))
}

/// Statements or an expression as the deparser writes it.
fn as_deparsed(text: &str) -> Result<String> {
    match parse(text).as_deref() {
        Ok(statements) => Ok(statements.iter().map(statement_text).collect::<Result<Vec<_>>>()?.join("; ")),
        Err(_) => parser::expression_text(&parser::parse_expression(text)?),
    }
}

/// The view's query with the names of its columns as aliases, if it lacks them and can be given them.
fn with_named_outputs(view: &View) -> Result<Option<String>> {
    let Some(Syntax::SelectStmt(mut query)) = parse(&view.query.text)?.pop() else { return Err(malformed()) };
    let first = std::iter::successors(Some(&*query), |it| it.larg.as_deref()).last().ok_or_else(malformed)?;
    let old: Vec<_> = first.target_list.iter().map(|target| column_name(target).0.to_owned()).collect();
    let new: Vec<_> = view.columns.iter().map(|column| column.name.clone()).collect();
    let is_star = |names: &[ast::Node]| names.last().is_some_and(|last| unpack!(last, AStar).is_ok());
    let has_star = first
        .target_list
        .iter()
        .filter_map(|it| unpack!(it, ResTarget).ok()?.val.as_ref()?.node.as_ref())
        .any(|value| match value {
            Syntax::ColumnRef(reference) => is_star(&reference.fields),
            Syntax::AIndirection(path) => is_star(&path.indirection),
            _ => false,
        });
    if old == new || old.len() != new.len() || has_star {
        return Ok(None);
    }
    let is_affected =
        |name: &str| old.iter().zip(&new).any(|(old, new)| old != new && (old == name || new == name));
    let mut select = &mut *query;
    loop {
        let is_at_risk = |key: &ast::Node| match &key.node {
            Some(Syntax::GroupingSet(_) | Syntax::RowExpr(_)) => true,
            _ => bare_name(key).is_some_and(is_affected),
        };
        // GROUP BY prefers a column to an output.
        let is_column = |key: &&ast::Node| {
            let mut values =
                select.target_list.iter().filter_map(|it| unpack!(it, ResTarget).ok()?.val.as_deref());
            bare_name(key).is_some_and(|name| values.any(|value| bare_name(value) == Some(name)))
        };
        if select
            .group_clause
            .iter()
            .filter(|key| !is_column(key))
            .chain(&select.distinct_clause)
            .any(is_at_risk)
        {
            return Ok(None);
        }
        for item in &mut select.sort_clause {
            let Some(Syntax::SortBy(item)) = &mut item.node else { return Err(malformed()) };
            let Some(key) = item.node.as_deref_mut() else { return Err(malformed()) };
            let Some(name) = bare_name(key).filter(|name| is_affected(name)) else { continue };
            let Some(place) = old.iter().position(|old| old == name) else { return Ok(None) };
            let number = ast::a_const::Val::Ival(ast::Integer { ival: place as i32 + 1 });
            *key = node(Syntax::AConst(ast::AConst { val: Some(number), ..Default::default() }));
        }
        if select.larg.is_none() {
            break;
        }
        select = select.larg.as_deref_mut().ok_or_else(malformed)?;
    }
    for (target, (old, new)) in select.target_list.iter_mut().zip(old.iter().zip(&new)) {
        if let (Some(Syntax::ResTarget(target)), true) = (&mut target.node, old != new) {
            target.name.clone_from(new);
        }
    }
    statement_text(&Syntax::SelectStmt(query)).map(Some)
}

fn bare_name(key: &ast::Node) -> Option<&str> {
    let [name] = &unpack!(key, ColumnRef).ok()?.fields[..] else { return None };
    Some(&unpack!(name, String).ok()?.sval)
}
