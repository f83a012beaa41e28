//! Routines and triggers, as the system tables and `pg_dump` see them.

use catalog::{Event, FOUNDER, Mode, Oid, Parameter, Privileges, Routine, Table, Timing, Trigger};
use parser::{Name, split_identifiers};
use planner::bind::{Subject, shown_body};
use types::{Error, NO_MODIFIER, Result, Type, Value, Volatility, quote_identifier, quote_literal};

use super::built_in::{FUNCTIONS, LANGUAGES};
use super::rows::SharedRows;
use super::{CatalogView, Rows, row};

/// The oid of the language, and of its extension.
pub const PLPGSQL: Oid = 13_500;

/// What PostgreSQL assumes of a function unless it is told.
const USUAL_COST: f64 = 100.0;
const USUAL_ROWS: f64 = 1000.0;

const LANGUAGE_OIDS: [(Oid, &str); 4] = [(12, "internal"), (13, "c"), (14, "sql"), (PLPGSQL, "plpgsql")];

pub fn language_oid(name: &str) -> Option<Oid> {
    LANGUAGE_OIDS.iter().find(|known| known.1 == name).map(|known| known.0)
}

pub fn language_name_of(oid: Oid) -> Option<&'static str> {
    LANGUAGE_OIDS.iter().find(|known| known.0 == oid).map(|known| known.1)
}

pub(super) fn pg_language(rows: &mut Rows) {
    for language in LANGUAGES.all() {
        rows.start_with(language);
        row!(rows + oid: language_oid(language.text("lanname")), lanowner: FOUNDER);
    }
}

pub fn is_built_in(routine: &Routine) -> bool {
    routine.oid < catalog::FIRST_OID
}

pub fn language_name(routine: &Routine) -> &'static str {
    if is_built_in(routine) { "internal" } else { routine.language.name() }
}

/// `prokind`.
pub fn kind_letter(routine: &Routine) -> &'static str {
    FUNCTIONS.get(routine.oid).map_or(&routine.kind()[..1], |function| function.text("prokind"))
}

pub fn parameter_type(parameter: &Parameter) -> Oid {
    parameter.domain.unwrap_or(parameter.ty.oid())
}

pub fn result_type(routine: &Routine) -> Oid {
    routine.result_domain.unwrap_or(routine.row_of.map_or(routine.result, Type::composite).oid())
}

fn volatility_word(routine: &Routine) -> &'static str {
    match routine.volatility {
        Volatility::Immutable => "immutable",
        Volatility::Stable => "stable",
        Volatility::Volatile => "volatile",
    }
}

fn mode_letter(parameter: &Parameter) -> &'static str {
    match parameter.mode {
        _ if parameter.is_variadic => "v",
        Mode::In => "i",
        Mode::Out => "o",
        Mode::InOut => "b",
        Mode::Table => "t",
    }
}

pub fn level(trigger: &Trigger) -> &'static str {
    if trigger.for_each_row { "ROW" } else { "STATEMENT" }
}

impl CatalogView<'_> {
    pub(super) fn triggers(&self) -> impl Iterator<Item = (&Table, &Trigger)> {
        self.catalog.tables().flat_map(|table| table.triggers.iter().map(move |trigger| (&**table, trigger)))
    }

    pub(super) fn pg_proc(&self, rows: &mut Rows) {
        // pg_dump reads the table once for each routine, and these rows are the same for all sessions.
        static OF_EVERY_DATABASE: SharedRows = SharedRows::new();
        let add = |rows: &mut Rows, of_extensions: bool| {
            let functions = FUNCTIONS.all().filter(|it| it.text("extension").is_empty() != of_extensions);
            functions.filter_map(|it| self.as_routine(it)).for_each(|it| self.routine_row(&it, rows))
        };
        self.catalog.routines().for_each(|routine| self.routine_row(routine, rows));
        rows.add_shared(&OF_EVERY_DATABASE, |rows| add(rows, false));
        add(rows, true);
    }

    fn routine_row(&self, routine: &Routine, rows: &mut Rows) {
        let (all, hints) = (|| routine.parameters.iter(), &routine.hints);
        let inputs: Value = routine.inputs().map(parameter_type).collect();
        let defaults = Vec::from_iter(all().filter_map(|it| self.parameter_default(it)));
        row!(rows; oid: routine.oid, proname: routine.name.as_str(), pronamespace: routine.schema,
            proowner: self.owner(routine.oid), prolang: language_oid(language_name(routine)),
            procost: f64::from(hints.cost.unwrap_or(USUAL_COST) as f32), prokind: kind_letter(routine),
            prorows: f64::from(hints.rows.unwrap_or(if routine.returns_set { USUAL_ROWS } else { 0.0 }) as f32),
            prosecdef: routine.security_definer, proleakproof: hints.leakproof, proisstrict: routine.strict,
            proretset: routine.returns_set, provolatile: &volatility_word(routine)[..1],
            proparallel: hints.parallel.as_deref().map_or("u", |word| &word[..1]),
            pronargs: routine.inputs().count() as i64, proargtypes: inputs,
            prorettype: result_type(routine),
            provariadic: all().find(|it| it.is_variadic).map_or(0, |it| it.ty.element_or_self().oid()),
            pronargdefaults: defaults.len() as i64, proargdefaults: (!defaults.is_empty()).then(|| defaults.join(", ")),
            prosrc: &*shown_body(routine), prosqlbody: self.standard_body(routine),
            proacl: (!is_built_in(routine)).then(|| self.routine_access_list(routine.oid)));
        if routine.outputs().next().is_some() || all().any(|it| it.is_variadic) {
            row!(rows + proallargtypes: Value::from_iter(all().map(parameter_type)),
                proargmodes: Value::from_iter(all().map(mode_letter)));
        }
        if all().any(|it| !it.name.is_empty()) {
            row!(rows + proargnames: Value::from_iter(all().map(|it| it.name.as_str())));
        }
        let settings = self.shown_settings(routine);
        if !settings.is_empty() {
            row!(rows + proconfig: super::roles::config(&settings));
        }
    }

    /// NULL while it is the default, by which everyone may execute it.
    fn routine_access_list(&self, oid: Oid) -> Value {
        let (owner, granted) =
            (self.catalog.owner(oid), |role: &&catalog::Role| role.grants.contains_key(&oid));
        let mut holders: Vec<_> = self.catalog.roles().filter(granted).map(|role| role.oid).collect();
        if holders == [catalog::EVERYONE] {
            return Value::Null;
        }
        holders.retain(|holder| *holder != owner);
        holders.push(owner);
        holders.sort_by_key(|&holder| (holder != catalog::EVERYONE, holder != owner));
        holders.into_iter().map(|holder| self.access_item(holder, Privileges::EXECUTE, owner)).collect()
    }

    pub(super) fn pg_trigger(&self, table: &Table, trigger: &Trigger, rows: &mut Rows) {
        if !rows.wants_oid("tgrelid", table.oid) {
            return;
        }
        let (deferrable, deferred) = trigger.constraint.unwrap_or_default().flags();
        let events: i32 = trigger.events.iter().map(|event| *event as i32).sum();
        let kind = i32::from(trigger.for_each_row) + 2 * i32::from(trigger.timing == Timing::Before) + events;
        let arguments: Vec<u8> = trigger.arguments.iter().flat_map(|it| it.bytes().chain([0])).collect();
        row!(rows; oid: trigger.oid, tgrelid: table.oid, tgname: trigger.name.as_str(), tgfoid: trigger.function,
            tgparentid: table.inherited.get(&trigger.oid).copied().unwrap_or(0),
            tgtype: kind, tgenabled: if trigger.enabled { "O" } else { "D" }, tgargs: arguments,
            tgconstraint: trigger.constraint.map_or(0, |_| trigger.oid), tgdeferrable: deferrable, tginitdeferred: deferred,
            tgoldtable: trigger.transition_tables[0].as_deref(), tgnewtable: trigger.transition_tables[1].as_deref(),
            tgnargs: trigger.arguments.len() as i64, tgqual: self.trigger_condition(table, trigger),
            tgattr: Value::from_iter(trigger.columns.iter().map(|&place| table.attribute_number(place))));
    }

    /// The functions that ask about one routine. NULL if there is none with that oid.
    pub(super) fn inquire_about_routine(
        &self,
        function: &str,
        oid: Oid,
        number: Option<&Value>,
    ) -> Result<Value> {
        let Some(routine) = &self.any_routine(oid) else { return Ok(Value::Null) };
        Ok(match function {
            "pg_function_is_visible" => self.is_routine_visible(routine).into(),
            "pg_get_function_arguments" => self.parameter_list(routine, true).into(),
            "pg_get_function_identity_arguments" => self.parameter_list(routine, false).into(),
            "pg_get_function_result" => self.result_definition(routine).into(),
            "pg_get_function_sqlbody" => self.standard_body(routine).into(),
            "pg_get_function_arg_default" => {
                let parameter =
                    (1..).zip(&routine.parameters).find(|it| Some(it.0) == number.map(Value::int));
                parameter.and_then(|it| self.parameter_default(it.1)).into()
            }
            _ if kind_letter(routine) == "a" => {
                let message = format!("\"{}\" is an aggregate function", routine.name);
                return Err(Error::new(types::code::WRONG_OBJECT_TYPE, message));
            }
            _ => self.routine_definition(routine).into(),
        })
    }

    pub(super) fn parameter_default(&self, parameter: &Parameter) -> Option<String> {
        parameter.default.as_ref().map(|sql| self.value_definition(sql, parameter.ty, Subject::Nothing))
    }

    /// They begin with a mark if it keeps an older release's meaning.
    fn shown_settings(&self, routine: &Routine) -> catalog::Defaults {
        let is_marked = self.misread().routine(routine);
        let mark = is_marked.then(|| (catalog::Rules::SETTING.into(), routine.rules.number().into()));
        mark.into_iter().chain(routine.settings.iter().cloned()).collect()
    }

    fn standard_body(&self, routine: &Routine) -> Option<String> {
        routine.standard_body.as_ref()?;
        planner::bind::Binder::new(self.context, &self.catalog).print_body(routine)
    }

    fn is_routine_visible(&self, routine: &Routine) -> bool {
        if is_built_in(routine) {
            return self.routines_named(None, &routine.name).iter().any(|it| it.oid == routine.oid);
        }
        self.catalog.overloads(Name::bare(&routine.name), &self.path).iter().any(|it| it.oid == routine.oid)
    }

    /// What a `regproc` prints as, or `with_inputs` a `regprocedure`.
    pub(super) fn routine_name(&self, routine: &Routine, with_inputs: bool) -> String {
        let name = match self.is_routine_visible(routine) {
            true => quote_identifier(&routine.name),
            false => self.full_name(routine.schema, &routine.name),
        };
        let inputs: Vec<_> = routine.inputs().map(|it| self.declared_type(it.ty, it.domain)).collect();
        if with_inputs { format!("{name}({})", inputs.join(",")) } else { name }
    }

    fn parameter_definition(&self, routine: &Routine, parameter: &Parameter, with_default: bool) -> String {
        let mode = match parameter.mode {
            _ if parameter.is_variadic => "VARIADIC ",
            Mode::In if routine.is_procedure => "IN ",
            Mode::In | Mode::Table => "",
            Mode::Out => "OUT ",
            Mode::InOut => "INOUT ",
        };
        let name =
            if parameter.name.is_empty() { String::new() } else { quote_identifier(&parameter.name) + " " };
        let default =
            self.parameter_default(parameter).filter(|_| with_default).map(|it| format!(" DEFAULT {it}"));
        format!(
            "{mode}{name}{}{}",
            self.declared_type(parameter.ty, parameter.domain),
            default.unwrap_or_default()
        )
    }

    fn declared_type(&self, ty: Type, domain: Option<Oid>) -> String {
        domain
            .and_then(|oid| self.object_name(Type::REGTYPE, oid))
            .unwrap_or_else(|| self.format_type(ty, NO_MODIFIER))
    }

    fn parameter_list(&self, routine: &Routine, with_defaults: bool) -> String {
        let listed = routine.parameters.iter().filter(|it| it.mode != Mode::Table);
        listed.map(|it| self.parameter_definition(routine, it, with_defaults)).collect::<Vec<_>>().join(", ")
    }

    fn result_definition(&self, routine: &Routine) -> Option<String> {
        let columns = routine.parameters.iter().filter(|it| it.mode == Mode::Table);
        let columns: Vec<_> = columns.map(|it| self.parameter_definition(routine, it, false)).collect();
        let relation = routine.row_of.and_then(|oid| self.object_name(Type::REGCLASS, oid));
        let ty = relation.unwrap_or_else(|| self.declared_type(routine.result, routine.result_domain));
        (!routine.is_procedure).then(|| match (columns.is_empty(), routine.returns_set) {
            (false, _) => format!("TABLE({})", columns.join(", ")),
            (_, true) => format!("SETOF {ty}"),
            _ => ty,
        })
    }

    fn routine_definition(&self, routine: &Routine) -> String {
        let (name, hints) = (self.full_name(routine.schema, &routine.name), &routine.hints);
        let kind = routine.kind().to_uppercase();
        let mut lines =
            vec![format!("CREATE OR REPLACE {kind} {name}({})", self.parameter_list(routine, true))];
        lines.extend(self.result_definition(routine).map(|result| format!(" RETURNS {result}")));
        lines.push(format!(" LANGUAGE {}", language_name(routine)));
        let attributes = [
            (!routine.is_volatile()).then(|| volatility_word(routine).to_uppercase()),
            hints.parallel.as_ref().map(|word| format!("PARALLEL {}", word.to_uppercase())),
            routine.strict.then(|| "STRICT".into()),
            routine.security_definer.then(|| "SECURITY DEFINER".into()),
            hints.leakproof.then(|| "LEAKPROOF".into()),
            hints.cost.filter(|cost| *cost != USUAL_COST).map(|cost| format!("COST {cost}")),
            hints.rows.filter(|rows| *rows != USUAL_ROWS).map(|rows| format!("ROWS {rows}")),
        ];
        let attributes: String = attributes.into_iter().flatten().map(|word| format!(" {word}")).collect();
        lines.extend((!attributes.is_empty()).then_some(attributes));
        for (name, value) in &self.shown_settings(routine) {
            let items =
                if name == "search_path" { split_identifiers(value, ',') } else { vec![value.clone()] };
            let items: Vec<_> = items.iter().map(|item| quote_literal(item)).collect();
            lines.push(format!(" SET {name} TO {}", items.join(", ")));
        }
        if let Some(body) = self.standard_body(routine) {
            return format!("{}\n{body}\n", lines.join("\n"));
        }
        let mut quote = format!("${}", routine.kind());
        while routine.body.contains(&quote) {
            quote.push('x');
        }
        format!("{}\nAS {quote}${}{quote}$\n", lines.join("\n"), shown_body(routine))
    }

    pub(super) fn trigger_condition(&self, table: &Table, trigger: &Trigger) -> Option<String> {
        trigger.condition.as_ref().map(|sql| format!("({})", self.print(sql, Subject::Trigger(table))))
    }

    pub(super) fn trigger_action(&self, trigger: &Trigger) -> String {
        let function =
            self.any_routine(trigger.function).map(|it| self.routine_name(&it, false)).unwrap_or_default();
        let arguments: Vec<_> = trigger.arguments.iter().map(|argument| quote_literal(argument)).collect();
        format!("EXECUTE FUNCTION {function}({})", arguments.join(", "))
    }

    pub(super) fn trigger_definition(&self, oid: Oid, pretty: bool) -> Option<String> {
        let (table, trigger) = self.triggers().find(|(_, trigger)| trigger.oid == oid)?;
        let event = |event: &Event| match event {
            Event::Update if !trigger.columns.is_empty() => {
                format!("UPDATE OF {}", super::definitions::column_list(table, &trigger.columns))
            }
            event => event.word().into(),
        };
        let events = trigger.events.iter().map(event).collect::<Vec<_>>().join(" OR ");
        let on = match pretty {
            true => self.short_name(catalog::Among::Relations, table.schema, &table.name),
            false => self.full_name(table.schema, &table.name),
        };
        let condition = self.trigger_condition(table, trigger).map(|text| match pretty {
            true => format!("WHEN {text} "),
            false => format!("WHEN ({text}) "),
        });
        let (name, timing, level) = (quote_identifier(&trigger.name), trigger.timing.word(), level(trigger));
        let (condition, action) = (condition.unwrap_or_default(), self.trigger_action(trigger));
        let named = |(side, name): (&str, &Option<String>)| {
            Some(format!("{side} TABLE AS {} ", quote_identifier(name.as_ref()?)))
        };
        let tables: String =
            ["OLD", "NEW"].into_iter().zip(&trigger.transition_tables).filter_map(named).collect();
        let (kind, more) = match trigger.constraint.map(|it| it.flags()) {
            Some((false, _)) => ("CONSTRAINT ", "NOT DEFERRABLE INITIALLY IMMEDIATE "),
            Some((true, false)) => ("CONSTRAINT ", "DEFERRABLE INITIALLY IMMEDIATE "),
            Some((true, true)) => ("CONSTRAINT ", "DEFERRABLE INITIALLY DEFERRED "),
            None => ("", if tables.is_empty() { "" } else { "REFERENCING " }),
        };
        Some(format!(
            "CREATE {kind}TRIGGER {name} {timing} {events} ON {on} {more}{tables}FOR EACH {level} {condition}{action}"
        ))
    }
}
