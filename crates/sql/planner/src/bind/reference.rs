//! The names in stored SQL. While a draft is resolved, the binder notes here what each has meant. From then on, it
//! asks here instead of looking anything up.

use std::cell::RefCell;
use std::rc::Rc;

use catalog::{
    Column, ColumnState, Conditions, Meaning, Object, Oid, Reference, Resolution, Results, Rules, Source,
    Sql, ViewSource, literal_value,
};
use parser::{Name, ast, unpack};
use types::{Category, Error, Result, Type, Value, code, quote_identifier};

use super::resolve::{Edit, Notes, Part};
use super::row_type::reshaped;
use super::scope::{Relation, only_match};
use super::{Binder, Output};
use crate::plan::expression::{Expr, Op, Slot};
use crate::plan::{Pinned, PinnedSettings};

/// The stored SQL that is being bound.
#[derive(Clone)]
pub(super) struct Within {
    /// How far the locations in its tree are ahead of those in its text.
    shift: usize,
    resolution: Option<Rc<Resolution>>,
    rules: Option<Rules>,
    /// Present if it is a draft that is being resolved.
    notes: Option<Rc<RefCell<Notes>>>,
    pub known_sources: Vec<ViewSource>,
    pub is_redraft: bool,
    pub is_body: bool,
    /// In a policy: the first slot of the row that it judges, and that row.
    judged_row: Option<Rc<(Slot, Relation)>>,
}

impl Binder<'_> {
    pub(super) fn enter(&mut self, sql: &Sql, shift: usize) {
        let notes = self.resolving.as_ref().and_then(|resolving| resolving.notes_for(sql));
        self.within = Some(Within {
            shift,
            resolution: sql.resolution.clone(),
            rules: sql.rules(),
            notes,
            known_sources: sql.known_sources.clone(),
            is_redraft: sql.is_redraft,
            is_body: false,
            judged_row: None,
        });
    }

    pub(super) fn enter_body(&mut self, sql: &Sql) {
        self.enter(sql, 0);
        self.within.as_mut().expect("it has been entered").is_body = true;
    }

    /// The tree of a stored expression, by whose references this binder goes from now on.
    pub(super) fn enter_expression(&mut self, sql: &Sql) -> Result<ast::Node> {
        self.enter(sql, parser::EXPRESSION_SHIFT);
        parser::parse_expression(&sql.text)
    }

    /// Likewise for a policy. The columns of its own `row` go by their places, and those of its subqueries as in a view.
    pub(super) fn enter_policy(&mut self, sql: &Sql, first: Slot, row: Relation) -> Result<ast::Node> {
        let node = self.enter_expression(sql);
        self.within.as_mut().expect("it has been entered").judged_row = Some(Rc::new((first, row)));
        node
    }

    fn judged_row(&self) -> Option<&(Slot, Relation)> {
        self.within.as_ref()?.judged_row.as_deref()
    }

    /// The settings of the author of `sql`, as far as they matter.
    pub(super) fn conditions_of(&self, sql: &Sql) -> Option<Rc<Conditions>> {
        let of_draft = self.resolving.as_ref().filter(|_| sql.is_draft()).map(|it| &it.conditions);
        of_draft.or(sql.conditions()).cloned()
    }

    /// Those of the text that is being bound.
    pub(super) fn rules(&self) -> Rules {
        let of_draft = || self.resolving.as_ref().map(|it| it.rules);
        let stored = self.within.as_ref().and_then(|it| it.rules.or_else(of_draft));
        let own = self.borrowed_rules.or(stored).or(self.asked_rules).or(self.scope.map(|it| it.rules));
        // The entries of an index have been computed by its own.
        let is_of_table = self.row_width.is_some() || self.conditions.is_some();
        self.context.imposed_rules().filter(|_| !is_of_table).or(own).unwrap_or(Rules::NEWEST)
    }

    /// Whether names must not be looked up.
    pub(super) fn is_resolved(&self) -> bool {
        self.within.as_ref().is_some_and(|within| within.resolution.is_some())
    }

    /// Those of the resolved SQL that is being bound, if any is.
    pub(super) fn stored_references(&self) -> &[Reference] {
        self.within.iter().flat_map(|within| &within.resolution).next().map_or(&[], |it| &it.references)
    }

    pub(super) fn meaning_at<'s, T>(
        &'s self,
        location: i32,
        pick: impl Fn(&'s Meaning) -> Option<T>,
    ) -> Option<T> {
        let within = self.within.as_ref()?;
        let (references, start) = (&within.resolution.as_ref()?.references, within.start_of(location)?);
        let here = references[references.partition_point(|it| it.span.start < start)..].iter();
        here.take_while(|it| it.span.start == start).find_map(|it| pick(&it.meaning))
    }

    fn with_notes<T>(&self, location: i32, write: impl FnOnce(&mut Notes, usize) -> T) -> Option<T> {
        let within = self.within.as_ref()?;
        Some(write(&mut within.notes.as_ref()?.borrow_mut(), within.start_of(location)?))
    }

    pub(super) fn is_noting(&self) -> bool {
        self.within.as_ref().is_some_and(|within| within.notes.is_some())
    }

    pub(super) fn note(&self, location: i32, meaning: impl FnOnce() -> Meaning) {
        self.with_notes(location, |notes, start| notes.meanings.push((start, meaning())));
    }

    /// Notes what a part of the text from `location` on means.
    pub(super) fn note_part(&self, location: i32, part: Part, meaning: Meaning) {
        self.with_notes(location, |notes, start| notes.parts.push((start, part, meaning)));
    }

    /// Notes the field that is selected after `number` others from the value at `location`.
    pub(super) fn note_field(&self, location: i32, number: usize, field: Meaning) {
        self.with_notes(location, |notes, start| notes.fields.push((start, number, field)));
    }

    /// Has the draft say something in a way that no later change can make ambiguous.
    pub(super) fn note_edit(&self, location: i32, edit: impl FnOnce() -> Edit) {
        self.with_notes(location, |notes, start| notes.edits.push((start, edit())));
    }

    /// Notes that these values have been named, for the rights to columns and for what a view depends on.
    pub(super) fn note_use<'e>(&self, values: impl IntoIterator<Item = &'e Expr>) {
        for value in values {
            self.note_named(value);
            if let Some(notes) = self.within.as_ref().and_then(|within| within.notes.as_ref()) {
                notes.borrow_mut().named_slots.extend(value.as_slot());
            }
        }
    }

    /// A column or the whole row, in a resolved expression of a table.
    pub(super) fn resolved_column(&self, reference: &ast::ColumnRef) -> Result<Option<Expr>> {
        let place = self.meaning_at(reference.location, |meaning| match meaning {
            Meaning::Column(place) => Some(Some(*place)),
            Meaning::Row => Some(None),
            _ => None,
        });
        if let (Some(place), Some((first, row))) = (place, self.judged_row()) {
            let Some(place) = place else { return Ok(Some(row.as_record())) };
            let column = row.columns.iter().find(|it| it.value.as_slot() == Some(first + place));
            return column.map(|it| Some(it.value.clone())).ok_or_else(|| gone("column"));
        }
        let (Some(place), Some(width)) = (place, self.row_width) else { return Ok(None) };
        // Only a trigger's condition has two rows. It always says which it means.
        let rows = &self.levels[0].relations;
        let names = reference.fields.iter().filter_map(|field| unpack!(field, String).ok());
        let row = names.rev().nth(usize::from(place.is_some())).map(|name| name.sval.as_str());
        let row = rows.iter().position(|it| Some(it.name.as_str()) == row).unwrap_or(0);
        let Some(place) = place else { return Ok(Some(rows[row].as_record())) };
        let mut values = rows[row].columns.iter().map(|column| &column.value);
        let value = values.find(|value| value.as_slot() == Some(row * width + place));
        value.cloned().map(Some).ok_or_else(|| gone("column"))
    }

    pub(super) fn note_column(&self, reference: &ast::ColumnRef, value: &Expr) {
        self.note_use([value]);
        if self.note_name_in_body(reference, value) {
            return;
        }
        match self.judged_row() {
            Some((first, row))
                if let Some(slot) = value.as_slot()
                    && row.columns.iter().any(|it| it.value == *value) =>
            {
                return self.note(reference.location, || Meaning::Column(slot - first));
            }
            Some((_, row)) if row.as_record() == *value => {
                return self.note(reference.location, || Meaning::Row);
            }
            _ => {}
        }
        match (self.row_width, &reference.fields[..]) {
            (Some(width), _) => self.note(reference.location, || {
                value.as_slot().map_or(Meaning::Row, |slot| Meaning::Column(slot % width))
            }),
            (None, [_]) if !matches!(value.op, Op::Record(_) | Op::Case) => {}
            (None, _) => self.note_qualifier(reference, true),
        }
    }

    /// Notes which source a view's column or whole row names. No schema may be needed to tell that, since the source
    /// may come to be in another. `may_edit` is false if something else replaces the whole reference.
    pub(super) fn note_qualifier(&self, reference: &ast::ColumnRef, may_edit: bool) {
        let fields = reference.fields.iter().filter(|_| self.is_noting());
        let mut parts: Vec<_> =
            fields.map(|it| unpack!(it, String).ok().map(|it| it.sval.as_str())).collect();
        let last = (parts.len() > 1).then(|| parts.pop()).flatten();
        let rest =
            last.map(|last| format!(".{}", last.map_or("*".into(), quote_identifier))).unwrap_or_default();
        let Ok(name) = Name::from_parts(&parts.into_iter().flatten().collect::<Vec<_>>()) else { return };
        let place_of = |name| Some(self.relation(name).ok()?.home.as_ref()?.location);
        let Some(source) = place_of(name) else { return };
        if place_of(Name::bare(name.name)) != Some(source) {
            self.note_rival_source(source);
        } else if name.schema.is_some() && may_edit {
            self.note_edit(reference.location, || Edit::Replace(quote_identifier(name.name) + &rest));
        }
        self.with_notes(reference.location, |notes, start| {
            notes.qualifiers.push((start, source as usize, rest))
        });
    }

    /// The source at this location has the name of another, and so needs an alias.
    pub(super) fn note_rival_source(&self, location: i32) {
        self.with_notes(location, |notes, start| notes.rival_sources.insert(start));
    }

    /// Spreads out a `*` of a draft, if each of its `columns` can be named.
    pub(super) fn note_star(&mut self, star: &ast::ColumnRef, qualifier: Option<Name>, columns: &[Output]) {
        self.note_use(columns.iter().map(|column| &column.value));
        if !self.is_noting() {
            return;
        }
        self.note_qualifier(star, false);
        let relations = match qualifier {
            Some(name) => self.relation(name).into_iter().cloned().collect(),
            None => self.level().relations.clone(),
        };
        let spell = |column: &Output| {
            let is_it =
                |found: Result<Option<&Output>>| matches!(found, Ok(Some(it)) if it.value == column.value);
            let has_it =
                |it: &&Relation| !it.name.is_empty() && is_it(only_match(it.columns.iter(), &column.name));
            let name = quote_identifier(&column.name);
            match relations.iter().find(has_it) {
                Some(relation) => Some(format!("{}.{name}", quote_identifier(&relation.name))),
                None => {
                    is_it(only_match(super::scope::unqualified(&relations), &column.name)).then_some(name)
                }
            }
        };
        match columns.iter().map(spell).collect::<Option<Vec<_>>>().filter(|names| !names.is_empty()) {
            Some(names) => self.note_edit(star.location, || Edit::Replace(names.join(", "))),
            None => self.note(star.location, || Meaning::Positions),
        }
    }

    /// Notes something that is not said in any one place.
    pub(super) fn note_anywhere(&self, meaning: Meaning) {
        self.note(self.within.as_ref().map_or(0, |within| within.shift as i32), || meaning);
    }

    /// How many routines, types and fields the draft has been found to name so far.
    pub(super) fn names_noted(&self) -> usize {
        let Some(notes) = self.within.as_ref().and_then(|within| within.notes.as_ref()) else { return 0 };
        let is_name = |it: &&(usize, Meaning)| {
            matches!(it.1, Meaning::Routine(_) | Meaning::Type(_) | Meaning::TargetColumn { .. })
        };
        let notes = notes.borrow();
        let renames = |it: &&(usize, Edit)| matches!(it.1, Edit::FieldAsColumn { is_renamed: true, .. });
        governor::paced(&notes.meanings).filter(is_name).count()
            + governor::paced(&notes.edits).filter(renames).count()
            + notes.fields.len()
    }

    /// What an item of a resolved view's FROM stands for, unless it is a WITH query.
    pub(super) fn resolved_source(&self, written: &ast::RangeVar) -> Option<Source> {
        self.meaning_at(
            written.location,
            |it| if let Meaning::Source(it) = it { Some(it.clone()) } else { None },
        )
    }

    /// Notes an item of a draft's FROM. `columns` are those of its table or view, and `relation` has its aliases.
    pub(super) fn note_source(
        &self,
        written: &ast::RangeVar,
        oid: Oid,
        columns: &[Column],
        relation: &Relation,
    ) {
        self.with_notes(written.location, |notes, start| {
            let places = (0..columns.len()).filter(|&place| columns[place].state == ColumnState::Visible);
            let mut names = Vec::new();
            for (place, column) in places.zip(&relation.columns) {
                names.resize(place, String::new());
                names.push(column.name.to_string());
                notes.source_slots.extend(column.value.as_slot().map(|slot| (start, place, slot)));
            }
            let (name, has_alias) = (relation.name.to_string(), written.alias.is_some());
            let source = Source { oid, name, has_alias, columns: names, used: Vec::new(), is_target: false };
            notes.meanings.push((start, Meaning::Source(source)));
        });
    }

    /// What resolved SQL knows of the calls in FROM that start here.
    pub(super) fn resolved_results(&self, location: i32) -> Option<&Results> {
        self.meaning_at(location, |it| if let Meaning::Results(it) = it { Some(it) } else { None })
    }

    /// Notes the calls in FROM that start here, and may be listed in ROWS FROM.
    pub(super) fn note_results(&self, location: i32, is_listed: bool, results: Results) {
        self.note(location, || Meaning::Results(results.clone()));
        self.with_notes(location, |notes, start| notes.results.push((start, is_listed, results)));
    }

    /// Notes that the column in `slot`, of the calls in FROM that start here, is this `field` of a row type.
    pub(super) fn note_result_field(&self, location: i32, slot: Slot, field: Meaning) {
        self.with_notes(location, |notes, start| notes.result_fields.push((start, slot, field)));
    }

    /// The routine that a resolved call means. `None` if it is built in.
    pub(super) fn resolved_routine(&self, call: &ast::FuncCall) -> Result<Option<Oid>> {
        let oid = self
            .meaning_at(call.location, |it| if let Meaning::Routine(oid) = it { Some(*oid) } else { None });
        oid.map(|oid| self.catalog.routine(oid).map(|_| oid).ok_or_else(|| gone("function"))).transpose()
    }

    /// The object that the name of a type means, unless it is built in.
    pub(super) fn type_object(&self, written: &ast::TypeName) -> Result<Option<&Object>> {
        if !self.is_resolved() {
            let found = self.find_type(Name::from_nodes(&written.names)?)?;
            self.named_objects.borrow_mut().extend(found.map(Object::oid));
            return Ok(found);
        }
        let oid = self
            .meaning_at(written.location, |it| if let Meaning::Type(oid) = it { Some(*oid) } else { None });
        oid.map(|oid| self.catalog.get(oid).ok_or_else(|| gone("type"))).transpose()
    }

    /// A string, which has its value and its type if those were noted.
    pub(super) fn string_literal(&self, text: &str, location: i32) -> Result<Expr> {
        let noted = self.meaning_at(location, |meaning| match meaning {
            Meaning::Literal { ty, cell } => Some((*ty, cell)),
            _ => None,
        });
        if let Some((ty, cell)) = noted {
            let value = reshaped(self.catalog, self.stored_references(), &literal_value(ty, cell)?, ty)?;
            return Ok(Expr::constant(value, ty));
        }
        // It gets its type only from what is around it. Until then, it carries its location as an argument.
        let location = self.is_noting().then(|| Expr::constant(location, Type::INT4));
        Ok(Expr::new(Op::Constant(text.into()), Vec::from_iter(location), Type::UNKNOWN))
    }

    /// Notes the `value` that a string of a draft has been read as, if another session could read it otherwise.
    pub(super) fn note_literal(&self, literal: &Expr, value: &Value, ty: Type, modifier: i32) {
        let (Some(location), Some(Value::Text(text))) =
            (literal.arguments.first().and_then(Expr::as_constant), literal.as_constant())
        else {
            return;
        };
        let location = location.int() as i32;
        // An interval is read by the fields and the precision of its column, which may change.
        if !self.may_be_read_otherwise(ty) && (ty != Type::INTERVAL || modifier == types::NO_MODIFIER) {
            self.with_notes(location, |notes, start| notes.plain_literals.entry(start).or_default().push(ty));
            return;
        }
        // An earlier release gave a plain time its one value itself. Within anything else it was read by each session,
        // and nobody knows in which zone. An index may hold what came of that.
        if self.is_lenient() && self.has_moment(ty) && ty.element_or_self().category() != Category::DateTime {
            return;
        }
        self.note(location, || Meaning::literal(value, ty));
        self.note_shape(ty);
        if !self.is_the_same_everywhere(text, ty) {
            self.with_notes(location, |notes, start| notes.unsteady_literals.insert(start));
        }
    }

    /// Whether the string of a draft that is here has been read as two types, of which one needs a reference.
    pub(super) fn has_two_readings(&self, location: i32) -> bool {
        let has_two = |notes: &mut Notes, start: usize| {
            let mut readings = governor::paced(&notes.meanings)
                .filter(|it| it.0 == start && matches!(it.1, Meaning::Literal { .. }));
            readings.next().is_some_and(|first| {
                notes.plain_literals.contains_key(&start) || readings.any(|other| other != first)
            })
        };
        self.with_notes(location, has_two) == Some(true)
    }

    /// Whether a string of this type may mean something else in another session, or after a rename.
    pub(super) fn may_be_read_otherwise(&self, ty: Type) -> bool {
        let element = ty.element_or_self();
        self.has_moment(ty) || element.is_object_name() || element.user_id().is_some()
    }

    /// Whether it is a date or a time that leaves nothing to the session.
    fn is_the_same_everywhere(&self, text: &str, ty: Type) -> bool {
        let read = |settings| {
            types::parse_text(ty, text, &Pinned { session: self.context, settings: &settings, catalog: None })
                .ok()
        };
        ty.category() == Category::DateTime && {
            let [first, others @ ..] = PinnedSettings::far_apart().map(read);
            first.is_some() && others.iter().all(|other| *other == first)
        }
    }

    /// Whether it resolves SQL that is stored already, with no session to ask.
    pub(super) fn is_lenient(&self) -> bool {
        self.resolving.as_ref().is_some_and(|resolving| resolving.is_lenient)
    }

    /// Whether a value of this type may have a date or a time in it.
    pub(super) fn has_moment(&self, ty: Type) -> bool {
        let ty = ty.element_or_self();
        match ty.composite_id().and_then(|oid| self.catalog.get(oid)?.fields()) {
            Some(fields) => governor::paced(fields).any(|field| self.has_moment(field.ty)),
            None => ty.subtype().unwrap_or(ty).category() == Category::DateTime,
        }
    }
}

impl Within {
    fn start_of(&self, location: i32) -> Option<usize> {
        usize::try_from(location).ok()?.checked_sub(self.shift)
    }
}

fn gone(kind: &str) -> Error {
    Error::new(code::UNDEFINED_OBJECT, format!("a {kind} that stored SQL names does not exist"))
}
