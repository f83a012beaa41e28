//! Stored SQL as text that means the same now, to the session that asks.

use std::collections::BTreeSet;
use std::ops::Range;

use catalog::{
    Among, Column, ColumnState, ExtensionPart, Meaning, Object, Oid, Reference, Results, Routine, Source,
    Sql, Table, literal_value, system,
};
use parser::{Name, Tokens, replace_spans, split_identifiers};
use types::{Extension, NO_MODIFIER, Type, quote_identifier, quote_literal};

use super::Binder;
use super::row_type::{fields_of, known_places, reshaped};

/// The operators that match a pattern and heed case, as the deparser writes them.
const MATCHES: [&str; 8] =
    [" SIMILAR TO ", " NOT SIMILAR TO ", " LIKE ", " NOT LIKE ", " ~ ", " !~ ", " ~~ ", " !~~ "];

/// What the columns in an expression are those of.
#[derive(Clone, Copy)]
pub enum Subject<'a> {
    Nothing,
    Table(&'a Table),
    /// The old and the new row.
    Trigger(&'a Table),
    Domain,
    /// Its parameters, in its body.
    Routine(&'a Routine),
}

struct Printer<'a> {
    binder: &'a Binder<'a>,
    sql: &'a Sql,
    subject: Subject<'a>,
    /// The place and the new type of a column that is about to change. Every literal then shows its type, even one that
    /// would get it from what is around it.
    retyped: Option<(usize, Type)>,
    /// For a view, every identifier in its text.
    words: BTreeSet<String>,
}

impl Binder<'_> {
    pub fn print(&self, sql: &Sql, subject: Subject) -> String {
        self.print_with(sql, subject, None)
    }

    /// The `RETURN …` or `BEGIN ATOMIC … END` of a routine that has such a body.
    pub fn print_body(&self, routine: &Routine) -> Option<String> {
        let body = routine.standard_body.as_ref()?;
        let text = self.print(&body.statements, Subject::Routine(routine));
        if !body.is_expression {
            let end = if text.is_empty() { "" } else { ";" };
            return Some(format!("BEGIN ATOMIC\n {text}{end}\nEND"));
        }
        // The value may have been given an alias.
        let value = parser::parse_expression(text.strip_prefix("SELECT ")?).ok()?;
        Some(format!("RETURN {}", parser::expression_text(&value).ok()?))
    }

    /// As [`Self::print`], for text that will be bound after the column at `place` has got the type `ty`.
    pub fn print_with_types(&self, sql: &Sql, subject: Subject, place: usize, ty: Type) -> String {
        self.print_with(sql, subject, Some((place, ty)))
    }

    fn print_with(&self, sql: &Sql, subject: Subject, retyped: Option<(usize, Type)>) -> String {
        let has_sources =
            sql.meanings().any(|meaning| matches!(meaning, Meaning::Source(_) | Meaning::Results(_)));
        let words = has_sources.then(|| Tokens::of(&sql.text).ok()).flatten();
        let words = words.map(|tokens| tokens.words()).unwrap_or_default();
        let printer = Printer { binder: self, sql, subject, retyped, words };
        let references = || governor::paced(sql.references());
        let names = references().filter_map(|it| Some((it.span.clone(), printer.spell(it)?)));
        replace_spans(
            &sql.text,
            names
                .chain(
                    references()
                        .filter_map(|it| printer.refit_row(it).or_else(|| printer.qualify_list(it)))
                        .flatten(),
                )
                .collect(),
        )
    }
}

impl Printer<'_> {
    /// `None` if it stays as it was written.
    fn spell(&self, reference: &Reference) -> Option<String> {
        let (catalog, written) = (self.binder.catalog, &self.sql.text[reference.span.clone()]);
        match (&reference.meaning, self.subject) {
            (Meaning::Column(_) | Meaning::Row, Subject::Domain) => Some("VALUE".into()),
            // In a policy's subquery, a bare name could mean another table's column.
            (Meaning::Column(place), Subject::Table(table))
                if self.sql.text.contains("SELECT ") && self.has_subquery() =>
            {
                Some(format!("{}.{}", quote_identifier(&table.name), self.column(table, *place)))
            }
            // A `citext` has its own operators for a pattern that is text.
            (Meaning::Column(place), Subject::Table(table))
                if table.columns[*place].ty == Type::TEXT
                    && MATCHES.iter().any(|it| self.sql.text[reference.span.end..].starts_with(it)) =>
            {
                Some(quote_identifier(&table.columns[*place].name))
            }
            (Meaning::Column(place), Subject::Table(table)) => Some(self.column(table, *place)),
            (Meaning::Column(place), Subject::Trigger(table)) => {
                let row = split_identifiers(written, '.').into_iter().nth_back(1)?;
                Some(format!("{row}.{}", self.column(table, *place)))
            }
            (Meaning::Row, Subject::Table(table)) => Some(whole_row(table, &table.name, written)),
            (Meaning::Row, Subject::Trigger(table)) => {
                let row = split_identifiers(written, '.').into_iter().rfind(|name| name != "*")?;
                Some(whole_row(table, &row, written))
            }
            (Meaning::Source(source), _) => self.source(source, reference.span.start),
            (Meaning::TargetColumn { of, place, row }, _) if !written.is_empty() => {
                let (_, column) = fields_of(catalog.get(*of)?).find(|(own, _)| own == place)?;
                let row = if row.is_empty() { String::new() } else { quote_identifier(row) + "." };
                let is_renamed = split_identifiers(written, '.').last() != Some(&column.name);
                is_renamed.then(|| row + &quote_identifier(&column.name))
            }
            (&Meaning::Parameter { place, is_qualified }, Subject::Routine(routine)) => {
                self.parameter(routine, place, is_qualified)
            }
            (Meaning::Key(oid), _) if !written.is_empty() => {
                let mut indexes = catalog.tables().flat_map(|table| &table.indexes);
                indexes.find(|index| index.oid == *oid).map(|index| quote_identifier(&index.name))
            }
            (Meaning::Routine(oid), _) => {
                let routine = catalog.routine(*oid)?;
                let rivals = catalog.overloads(Name::bare(&routine.name), &self.binder.search_path);
                let is_plain = rivals.iter().any(|it| it.oid == *oid)
                    && rivals.iter().all(|it| it.schema == routine.schema)
                    && !types::Function::is_built_in(&routine.name)
                    && types::Type::from_name(&routine.name).is_none()
                    && (0..=routine.parameters.len())
                        .all(|count| super::call::unlisted_parameters(&routine.name, count).is_none());
                Some(self.qualified(!is_plain, routine.schema, &routine.name))
            }
            (Meaning::BuiltIn(name), _) => self.built_in(name, written),
            (Meaning::OfExtension(extension, part), _) => {
                let prefix = catalog.extension_prefix(Some(extension), &self.binder.search_path);
                match part {
                    ExtensionPart::Named(name) => Some(prefix + name),
                    ExtensionPart::Operator(symbol) if !prefix.is_empty() => Some(format!(
                        "OPERATOR({prefix}{symbol}){}",
                        if written == "IN" { " ANY" } else { "" }
                    )),
                    ExtensionPart::Operator(symbol) if written.ends_with(')') => {
                        Some(format!("OPERATOR({}{symbol})", catalog.extension_prefix(Some(extension), &[])))
                    }
                    _ => None,
                }
            }
            (Meaning::Type(oid), _) => self.type_name(*oid),
            (Meaning::Field { of, place, .. }, _) if !written.is_empty() => {
                let (_, field) = catalog.get(*of)?.placed_fields()?.find(|(own, _)| own == place)?;
                Some(quote_identifier(&field.name))
            }
            (Meaning::Results(results), _) if !written.is_empty() => {
                self.results(results, reference.span.start)
            }
            (Meaning::Literal { ty, cell }, _) => {
                let value =
                    reshaped(catalog, self.sql.references(), &literal_value(*ty, cell).ok()?, *ty).ok()?;
                let text = types::to_text(&value, *ty, self.binder.context).ok()?;
                let is_cast = self.sql.text[reference.span.end..].starts_with("::");
                let shows_type =
                    !is_cast && (self.retyped.is_some() || matches!(*ty, Type::REGCLASS | Type::REGCONFIG));
                let cast = if shows_type { format!("::{}", self.format_type(*ty)?) } else { String::new() };
                Some(quote_literal(&text) + &cast)
            }
            _ => None,
        }
    }

    /// A bare name will not do once a write's target has a column of that name.
    fn parameter(&self, routine: &Routine, place: usize, is_qualified: bool) -> Option<String> {
        let name = &routine.inputs().nth(place)?.name;
        let targets = self.sql.sources().filter(|source| source.is_target);
        let mut columns = targets.filter_map(|it| self.binder.catalog.get(it.oid)).flat_map(fields_of);
        if !is_qualified && columns.all(|(_, column)| column.name != *name) {
            None
        } else if self.sql.sources().any(|source| source.name == routine.name) {
            Some(format!("${}", place + 1))
        } else {
            Some(format!("{}.{}", quote_identifier(&routine.name), quote_identifier(name)))
        }
    }

    /// What was written for a column of text must go on telling cases apart once the column is a `citext`.
    fn column(&self, table: &Table, place: usize) -> String {
        let column = &table.columns[place];
        let stays_text =
            self.retyped == Some((place, Type::CITEXT)) && matches!(column.ty, Type::TEXT | Type::VARCHAR);
        quote_identifier(&column.name) + if stays_text { "::text" } else { "" }
    }

    /// The edits that turn an IN into an ANY or an ALL, which alone can name the schema of an extension's operator.
    fn qualify_list(&self, reference: &Reference) -> Option<Vec<(Range<usize>, String)>> {
        let Meaning::OfExtension(extension, ExtensionPart::List(symbol)) = &reference.meaning else {
            return None;
        };
        let prefix = self.binder.catalog.extension_prefix(Some(extension), &self.binder.search_path);
        let list = Tokens::of(&self.sql.text)
            .ok()
            .filter(|_| !prefix.is_empty())?
            .list(reference.span.end + 1)
            .ok()?;
        let quantifier = if symbol == "=" { "ANY" } else { "ALL" };
        Some(vec![
            (
                reference.span.start..list.start + 1,
                format!("OPERATOR({prefix}{symbol}) {quantifier} (ARRAY["),
            ),
            (list.end - 1..list.end, format!("]::{}[])", self.format_type(Type::CITEXT)?)),
        ])
    }

    /// The edits that give a `ROW(…)` one value for each field that its type has by now. `None` if it needs none.
    fn refit_row(&self, reference: &Reference) -> Option<Vec<(Range<usize>, String)>> {
        let Meaning::RowOf(oid) = reference.meaning else { return None };
        let relation = self.binder.catalog.get(oid)?;
        let known = known_places(self.sql.references(), relation);
        let present = Some(Vec::from_iter(fields_of(relation).map(|it| it.0))).filter(|it| *it != known)?;
        let frame = Tokens::of(&self.sql.text).ok()?.frame_of_row(reference.span.start).ok()?;
        let (mut edits, mut kept) = (Vec::new(), 0);
        for (position, (place, pair)) in known.iter().zip(frame.windows(2)).enumerate() {
            let is_kept = present.contains(place);
            let lead = if position == 0 {
                "ROW("
            } else if is_kept && kept > 0 {
                ", "
            } else {
                ""
            };
            edits.push((pair[0].start..if is_kept { pair[0].end } else { pair[1].start }, lead.into()));
            kept += usize::from(is_kept);
        }
        let nulls = (kept..present.len()).map(|position| if position == 0 { "NULL" } else { ", NULL" });
        edits.push((frame.last()?.clone(), nulls.chain([")"]).collect()));
        Some(edits)
    }

    /// The alias of some calls in FROM, with a list that gives their columns the names that the query knows.
    fn results(&self, results: &Results, start: usize) -> Option<String> {
        let mut aliases = Vec::new();
        for (relation, known) in &results.calls {
            let Some(relation) = relation else {
                aliases.extend_from_slice(known);
                continue;
            };
            for (place, field) in fields_of(self.binder.catalog.get(*relation)?) {
                let unused = || self.unused_name(&field.name, known, (start, aliases.len()));
                aliases.push(known.get(place).cloned().unwrap_or_else(unused));
            }
        }
        let list: Vec<_> = aliases.iter().map(|alias| quote_identifier(alias)).collect();
        (!list.is_empty()).then(|| format!(" {}({})", quote_identifier(&results.name), list.join(", ")))
    }

    fn qualified(&self, needs_schema: bool, schema: Oid, name: &str) -> String {
        let schema = needs_schema.then(|| quote_identifier(self.binder.catalog.schema_name(schema)) + ".");
        schema.unwrap_or_default() + &quote_identifier(name)
    }

    /// The name of a relation or a type. Something that is looked for earlier may have `taken` it.
    fn object_name(&self, among: Among, object: &Object, is_taken: bool) -> String {
        let (oid, schema, name) = object.identity();
        let found = self.binder.catalog.find(among, Name::bare(name), &self.binder.search_path);
        self.qualified(is_taken || found.is_none_or(|found| found.oid() != oid), schema, name)
    }

    fn type_name(&self, oid: Oid) -> Option<String> {
        let object = self.binder.catalog.get(oid)?;
        Some(self.object_name(Among::Types, object, Type::from_name(object.identity().2).is_some()))
    }

    fn format_type(&self, ty: Type) -> Option<String> {
        let Some(oid) = ty.user_id() else {
            return Some(
                self.binder.catalog.extension_prefix(ty.extension(), &self.binder.search_path)
                    + &ty.format(NO_MODIFIER),
            );
        };
        Some(self.type_name(oid)? + if ty.element().is_some() { "[]" } else { "" })
    }

    fn built_in(&self, name: &str, written: &str) -> Option<String> {
        let (catalog, path) = (self.binder.catalog, &self.binder.search_path);
        let has_rivals = !catalog.overloads(Name::bare(name), path).is_empty();
        match Extension::providing(name).and_then(|extension| catalog.extension(extension.name)) {
            Some((home, _)) => Some(self.qualified(has_rivals || !path.contains(&home.name), home.oid, name)),
            None if has_rivals => Some(format!("pg_catalog.{}", quote_identifier(name))),
            None => written.contains('.').then(|| quote_identifier(name)),
        }
    }

    /// If the relation or its columns have other names by now, aliases give them those that the query knows.
    fn source(&self, source: &Source, start: usize) -> Option<String> {
        let alias = format!(" {}", quote_identifier(&source.name));
        let Some(object) = self.binder.catalog.get(source.oid) else {
            let table = system::TABLES.iter().find(|table| table.oid == source.oid)?;
            let schema = if table.schema() == system::PG_CATALOG { "" } else { "information_schema." };
            let is_hidden = schema.is_empty() && self.has_with_query(table.name);
            let schema = if is_hidden { "pg_catalog." } else { schema };
            return Some([schema, table.name, if source.has_alias { &alias } else { "" }].concat());
        };
        let name = object.identity().2;
        let is_system =
            system::find(self.binder.catalog, Name::bare(name), &self.binder.search_path).is_some();
        let mut text = self.object_name(Among::Relations, object, is_system || self.has_with_query(name));
        if source.is_target {
            return Some(if source.has_alias || source.name != name {
                format!("{text} AS{alias}")
            } else {
                text
            });
        }
        let columns: &[Column] = match object {
            Object::Table(table) => &table.columns,
            Object::View(view) => &view.columns,
            _ => &[],
        };
        let visible = || columns.iter().enumerate().filter(|(_, it)| it.state == ColumnState::Visible);
        let has_later = visible().any(|(place, _)| place >= source.columns.len());
        if has_later && self.sql.meanings().any(|meaning| *meaning == Meaning::Positions) {
            let column = |(place, column): (usize, &Column)| {
                let known = quote_identifier(source.columns.get(place)?);
                Some(format!("{} AS {known}", quote_identifier(&column.name)))
            };
            let list = visible().filter_map(column).collect::<Vec<_>>().join(", ");
            return Some(format!("(SELECT {list} FROM {text}){alias}"));
        }
        let mut aliases: Vec<_> = visible()
            .map(|(place, column)| match source.columns.get(place) {
                Some(known) => (known.clone(), &column.name),
                None => (self.unused_name(&column.name, &source.columns, (start, place)), &column.name),
            })
            .collect();
        while aliases.pop_if(|(alias, name)| alias == *name).is_some() {}
        if source.has_alias || source.name != name || !aliases.is_empty() {
            text += &alias;
        }
        if !aliases.is_empty() {
            let list: Vec<_> = aliases.iter().map(|(alias, _)| quote_identifier(alias)).collect();
            text += &format!("({})", list.join(", "));
        }
        Some(text)
    }

    /// What to call a column that came later than the view, so that nothing in the query can mean it.
    fn unused_name(&self, name: &str, known: &[String], (start, place): (usize, usize)) -> String {
        let is_in_use = |name: &str| self.words.contains(name) || known.iter().any(|it| it == name);
        if !is_in_use(name) && !self.words.contains("natural") {
            return name.to_owned();
        }
        let mut names = (0..).map(|number| format!("unused_{start}_{place}_{number}"));
        names.find(|name| !is_in_use(name)).expect("some number is free")
    }

    fn has_subquery(&self) -> bool {
        Tokens::of(&self.sql.text).is_ok_and(|tokens| tokens.words().contains("select"))
    }

    fn has_with_query(&self, name: &str) -> bool {
        self.sql.meanings().any(|meaning| matches!(meaning, Meaning::WithQuery(own) if own == name))
    }
}

/// A bare name would mean the column that has it.
fn whole_row(table: &Table, name: &str, written: &str) -> String {
    let needs_star = written.ends_with('*') || table.place_of(name).is_ok();
    quote_identifier(name) + if needs_star { ".*" } else { "" }
}
