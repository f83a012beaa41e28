//! Objects as the SQL that would make them again.
//!
//! The catalog keeps expressions as they were written, with names that mean something in their own
//! schema. Here those names are respelled for the search path of whoever asks.

use std::ops::Range;

use catalog::*;
use parser::{Name, parse, split_identifiers};
use pg_query::protobuf::Token;
use serde_json::Value as Tree;
use types::{Category, Error, Function, Result, Type, quote_identifier, quote_literal};

use super::outline::{Constraint, Rule, action_names};
use super::{Sight, relation_oid};

const SELECT: &str = "SELECT ";

/// The names in a piece of SQL, with where each starts.
#[derive(Default)]
pub struct Mentions {
    pub columns: Vec<String>,
    /// And whether it has an alias.
    relations: Vec<(usize, String, bool)>,
    types: Vec<(usize, Vec<String>)>,
    functions: Vec<(usize, Vec<String>)>,
    /// CURRENT_TIMESTAMP and the like, which tools look for in capitals.
    keywords: Vec<usize>,
    /// Strings that name a relation, and whether they are cast to say so.
    pub classes: Vec<(usize, String, bool)>,
}

/// For a statement or an expression.
pub fn mentions(text: &str) -> Mentions {
    let mut mentions = Mentions::default();
    let (statement, shift) = parse(text)
        .map_or_else(|_| (parse(&format!("{SELECT}{text}")), SELECT.len()), |parsed| (Ok(parsed), 0));
    // The parser's trees have no general visitor, but as JSON they need none.
    mentions.visit(&serde_json::to_value(statement.unwrap_or_default()).unwrap_or_default(), shift);
    mentions
}

/// The types, functions and relations that stored text finds by name, each as the parts of its name.
pub fn names_in(text: &str) -> Vec<Vec<String>> {
    let Mentions { types, functions, classes, .. } = mentions(text);
    let classes = classes.into_iter().map(|(_, name, _)| split_identifiers(&name, '.'));
    types.into_iter().chain(functions).map(|(_, parts)| parts).chain(classes).collect()
}

impl Mentions {
    fn visit(&mut self, tree: &Tree, shift: usize) {
        let start = |node: &Tree| (node["location"].as_u64().unwrap_or(0) as usize).saturating_sub(shift);
        let text = |node: &Tree| node.as_str().map(str::to_owned);
        let parts = |list: &Tree| -> Vec<_> {
            list.as_array()
                .into_iter()
                .flatten()
                .filter_map(|part| text(&part["node"]["String"]["sval"]))
                .collect()
        };
        let ends_with = |list: &Tree, names: &[&str]| {
            parts(list).last().is_some_and(|last| names.contains(&last.as_str()))
        };
        let class = |node: &Tree, is_cast| {
            let constant = &node["node"]["AConst"];
            Some((start(constant), text(&constant["val"]["Sval"]["sval"])?, is_cast))
        };
        self.columns.extend(parts(&tree["ColumnRef"]["fields"]).pop());
        if let (Some(schema), Some(name)) = (tree["schemaname"].as_str(), tree["relname"].as_str()) {
            let name = Name { schema: Some(schema).filter(|schema| !schema.is_empty()), ..Name::bare(name) };
            self.relations.push((start(tree), name.to_string(), !tree["alias"].is_null()));
        }
        self.keywords.extend(tree.get("SqlvalueFunction").map(start));
        if let Some(ty) = tree.get("type_name") {
            self.types.push((start(ty), parts(&ty["names"])));
            self.classes.extend(class(&tree["arg"], true).filter(|_| ends_with(&ty["names"], &["regclass"])));
        }
        self.functions.extend(tree.get("funcname").map(|name| (start(tree), parts(name))));
        if ends_with(&tree["funcname"], &["nextval", "currval", "setval"]) {
            self.classes.extend(class(&tree["args"][0], false));
        }
        let children = tree
            .as_array()
            .into_iter()
            .flatten()
            .chain(tree.as_object().into_iter().flat_map(|it| it.values()));
        children.for_each(|child| self.visit(child, shift));
    }
}

/// Where names are looked up.
pub type Namespace<'a> = (&'a Catalog, &'a [String]);

/// Qualifies the types, functions and sequences in `text` that would not mean in `to` what they do in `from`.
pub fn keep_meaning(text: &str, from: Namespace, to: Namespace) -> Result<String> {
    let Mentions { types, functions, classes, .. } = mentions(text);
    let find_type = |(catalog, path): Namespace, parts: &[String]| {
        let name = Name::from_parts(&parts.iter().map(String::as_str).collect::<Vec<_>>()).ok()?;
        catalog.find(name, path).filter(|found| matches!(found, Object::Type(_))).map(Object::oid)
    };
    let types = types.iter().map(|(start, parts)| (*start, [from, to].map(|it| find_type(it, parts)), false));
    let classes = classes.iter().map(|(start, name, _)| {
        (*start, [from, to].map(|(catalog, path)| relation_oid(catalog, path, name).ok()), true)
    });
    let mut edits = Vec::new();
    for (start, [meant, found], is_string) in types.chain(classes) {
        let Some(oid) = meant.filter(|_| meant != found) else { continue };
        let gone = || Error::unsupported("dropping what a default, constraint, index or view names");
        let (_, schema, name) = to.0.get(oid).ok_or_else(gone)?.identity();
        let name = match to.0.find(Name::bare(name), to.1) {
            Some(found) if found.oid() == oid => quote_identifier(name),
            _ => format!("{}.{}", quote_identifier(to.0.schema_name(schema)), quote_identifier(name)),
        };
        edits.push((start, if is_string { quote_literal(&name) } else { name }));
    }
    for (start, parts) in &functions {
        let Some(meant) = called_routine(from, parts) else { continue };
        let is_found = called_routine(to, parts).is_some_and(|found| found.schema == meant.schema);
        if let Some(routine) = to.0.routine(meant.oid).filter(|_| !is_found) {
            let schema = quote_identifier(to.0.schema_name(routine.schema));
            edits.push((*start, format!("{schema}.{}", quote_identifier(&routine.name))));
        }
    }
    Ok(replace_names(text, edits))
}

/// One of the routines that a call with this name may mean, if they are all a user's and all in one schema.
fn called_routine<'a>((catalog, path): Namespace<'a>, parts: &[String]) -> Option<&'a Routine> {
    let name = Name::from_parts(&parts.iter().map(String::as_str).collect::<Vec<_>>()).ok()?;
    let overloads = catalog.overloads(name, path);
    let first =
        *overloads.first().filter(|_| name.schema.is_some() || Function::kind_of(name.name).is_none())?;
    overloads.iter().all(|other| other.schema == first.schema).then_some(first)
}

fn replace_names(text: &str, mut edits: Vec<(usize, String)>) -> String {
    let mut text = text.to_owned();
    edits.sort_unstable();
    for (start, new) in edits.into_iter().rev() {
        text.replace_range(span_at(&text, start), &new);
    }
    text
}

/// The literal or dotted name that starts here.
fn span_at(text: &str, start: usize) -> Range<usize> {
    let tokens = pg_query::scan_tokens(&text[start..]).unwrap_or_default();
    let dots = tokens.iter().skip(1).step_by(2).take_while(|token| token.token() == Token::Ascii46).count();
    start..start + tokens.get(2 * dots).map_or(0, |last| last.end as usize)
}

pub(super) fn column_list(table: &Table, places: &[usize]) -> String {
    places.iter().map(|&place| quote_identifier(&table.columns[place].name)).collect::<Vec<_>>().join(", ")
}

fn clause(text: &mut String, applies: bool, clause: &str) {
    text.extend(applies.then_some([" ", clause]).into_iter().flatten());
}

impl Sight<'_> {
    pub(super) fn respell(&self, text: &str, schema: Oid, sources: &[ViewSource]) -> String {
        let (Mentions { relations, types, functions, classes, keywords, .. }, path) =
            (mentions(text), self.catalog.path_for_stored(schema));
        let relations = relations.iter().filter_map(|(start, written, aliased)| {
            let source = sources.iter().find(|source| source.written == *written)?;
            Some((*start, self.view_source(source, *aliased)?))
        });
        let types = types.iter().filter_map(|(start, parts)| {
            let name = Name::from_parts(&parts.iter().map(String::as_str).collect::<Vec<_>>()).ok()?;
            let Object::Type(ty) = self.catalog.find(name, &path)? else { return None };
            Some((*start, self.short_name(ty.schema, &ty.name)))
        });
        let classes = classes.iter().filter_map(|(start, name, is_cast)| {
            let name = self.object_name(Type::REGCLASS, relation_oid(&self.catalog, &path, name).ok()?)?;
            Some((*start, quote_literal(&name) + if *is_cast { "" } else { "::regclass" }))
        });
        let functions = functions.iter().filter_map(|(start, parts)| {
            if let [name] = &parts[..]
                && let Some((schema, _)) =
                    types::Extension::providing(name).and_then(|it| self.catalog.extension(it.name))
                && !self.path.contains(&schema.name)
            {
                return Some((*start, self.full_name(schema.oid, name)));
            }
            Some((*start, self.routine_name(called_routine((&self.catalog, &path), parts)?, false)))
        });
        let keywords = keywords.iter().map(|&start| (start, text[span_at(text, start)].to_uppercase()));
        replace_names(text, relations.chain(types).chain(functions).chain(classes).chain(keywords).collect())
    }

    /// What stands for a view's source now. If that has changed, a subquery makes it look as it did.
    fn view_source(&self, source: &ViewSource, aliased: bool) -> Option<String> {
        let object = self.catalog.get(source.oid)?;
        let (_, schema, name) = object.identity();
        let (mut text, old_name) = (self.short_name(schema, name), source.written.rsplit('.').next()?);
        let mut changed = name != old_name;
        if let Object::Table(table) = object
            && table.visible().any(|(place, column)| source.columns.get(place) != Some(&column.name))
        {
            let column = |(place, column): (usize, &Column)| {
                Some(format!(
                    "{} AS {}",
                    quote_identifier(&column.name),
                    quote_identifier(source.columns.get(place)?)
                ))
            };
            text = format!(
                "(SELECT {} FROM {text})",
                table.visible().filter_map(column).collect::<Vec<_>>().join(", ")
            );
            changed = true;
        }
        clause(&mut text, changed && !aliased, &quote_identifier(old_name));
        Some(text)
    }

    pub(super) fn view_definition(&self, view: &View) -> String {
        let query = self.respell(&view.query, view.schema, &view.sources);
        let names = |columns: &[Column]| {
            columns.iter().map(|column| quote_identifier(&column.name)).collect::<Vec<_>>()
        };
        let natural = parse(&query).ok().and_then(|mut statements| {
            planner::bind::Binder::new(self.context, &self.catalog)
                .unrestricted()
                .describe_view(&statements.pop()?)
                .ok()
        });
        match natural {
            Some((columns, _)) if names(&columns) != names(&view.columns) => {
                format!(
                    " SELECT * FROM ({query}) {}({});",
                    quote_identifier(&view.name),
                    names(&view.columns).join(", ")
                )
            }
            _ => format!(" {query};"),
        }
    }

    /// A lone string shows its type, as it does in PostgreSQL.
    pub(super) fn default_definition(&self, table: &Table, column: &Column) -> Option<String> {
        let text = column
            .default
            .as_ref()
            .filter(|_| column.state == ColumnState::Visible && !column.is_identity())?;
        Some(self.value_definition(text, column.ty, table.schema))
    }

    /// The default of a column or a parameter.
    pub(super) fn value_definition(&self, text: &str, ty: Type, schema: Oid) -> String {
        let is_lone_string = text.ends_with('\'') && span_at(text, 0).end == text.len();
        match ty {
            _ if !is_lone_string => self.respell(text, schema, &[]),
            ty if ty.category() == Category::Number && !text.contains(char::is_alphabetic) => {
                text.replace('\'', "")
            }
            ty => format!("{text}::{}", self.name_for_cast(ty)),
        }
    }

    pub(super) fn key_definition(&self, table: &Table, key: &IndexKey) -> String {
        match &key.source {
            KeySource::Column(place) => column_list(table, &[*place]),
            KeySource::Expression(text) => {
                let parsed = parser::parse_expression(text).ok().and_then(|node| node.node);
                let is_call =
                    matches!(parsed, Some(parser::Syntax::FuncCall(call)) if call.funcname.len() == 1);
                let text = self.respell(text, table.schema, &[]);
                if is_call { text } else { format!("({text})") }
            }
        }
    }

    pub(super) fn index_definition(&self, table: &Table, index: &Index, pretty: bool) -> String {
        let key = |key: &IndexKey| {
            let mut text = self.key_definition(table, key);
            text.extend(
                key.collation.map(|collation| format!(" COLLATE {}", quote_identifier(&collation.name()))),
            );
            clause(
                &mut text,
                key.operator_class.is_some(),
                key.operator_class.as_deref().unwrap_or_default(),
            );
            clause(&mut text, key.descending, "DESC");
            clause(
                &mut text,
                key.nulls_first != key.descending,
                if key.nulls_first { "NULLS FIRST" } else { "NULLS LAST" },
            );
            text
        };
        let mut text = format!(
            "CREATE {}INDEX {} ON {} USING {} ({})",
            if index.is_unique() { "UNIQUE " } else { "" },
            quote_identifier(&index.name),
            if pretty {
                self.short_name(table.schema, &table.name)
            } else {
                self.full_name(table.schema, &table.name)
            },
            index.method.name(),
            index.keys.iter().map(key).collect::<Vec<_>>().join(", "),
        );
        clause(
            &mut text,
            !index.included.is_empty(),
            &format!("INCLUDE ({})", column_list(table, &index.included)),
        );
        clause(&mut text, !index.nulls_distinct, "NULLS NOT DISTINCT");
        if let Some(predicate) = &index.predicate {
            text += &format!(" WHERE {}", self.condition(table, predicate, pretty));
        }
        text
    }

    pub(super) fn condition(&self, table: &Table, text: &str, pretty: bool) -> String {
        let text = self.respell(text, table.schema, &[]);
        if pretty { text } else { format!("({text})") }
    }

    pub(super) fn domain_checks(&self) -> impl Iterator<Item = (&catalog::UserType, &catalog::Check)> {
        let domains = self.catalog.user_types().filter_map(|ty| Some((ty, ty.domain()?)));
        domains.flat_map(|(ty, domain)| domain.checks.iter().map(move |check| (ty, check)))
    }

    pub(super) fn domain_condition(
        &self,
        ty: &catalog::UserType,
        check: &catalog::Check,
        pretty: bool,
    ) -> String {
        // `VALUE` would be quoted if it were given as the new name.
        const STAND_IN: &str = "value_of_the_domain";
        let text = self.respell(&check.expression, ty.schema, &[]);
        let text = parser::rename_column(&text, catalog::Domain::VALUE, STAND_IN)
            .unwrap_or(text)
            .replace(STAND_IN, "VALUE");
        if pretty { text } else { format!("({text})") }
    }
    pub(super) fn constraint_definition(&self, constraint: Constraint, pretty: bool) -> String {
        let (table, mut text) = (constraint.table, constraint.kind().0.to_owned());
        match constraint.rule {
            Rule::Check(check) => text += &format!(" ({})", self.condition(table, &check.expression, pretty)),
            Rule::Key(index) => {
                clause(&mut text, !index.nulls_distinct, "NULLS NOT DISTINCT");
                text += &format!(" ({})", column_list(table, &constraint.columns()));
                clause(
                    &mut text,
                    !index.included.is_empty(),
                    &format!("INCLUDE ({})", column_list(table, &index.included)),
                );
            }
            Rule::Foreign(key) => {
                let parent = self.catalog.table(key.parent);
                let (columns, parent_columns) =
                    (column_list(table, &key.columns), column_list(parent, &key.parent_columns));
                text += &format!(
                    " ({columns}) REFERENCES {}({parent_columns})",
                    self.short_name(parent.schema, &parent.name)
                );
                clause(&mut text, key.match_full, "MATCH FULL");
                for (event, action) in [("UPDATE", key.on_update), ("DELETE", key.on_delete)] {
                    clause(
                        &mut text,
                        action != ReferentialAction::NoAction,
                        &format!("ON {event} {}", action_names(action).0),
                    );
                }
                clause(&mut text, key.deferrable, "DEFERRABLE");
                clause(&mut text, key.initially_deferred, "INITIALLY DEFERRED");
            }
        }
        clause(&mut text, !constraint.is_validated(), "NOT VALID");
        text
    }
}
