//! Creating, changing and dropping functions and procedures.

use std::rc::Rc;

use catalog::{
    EVERYONE, Language, Mode, Object, Oid, Parameter, Privileges, Routine, Rules, Sql, StandardBody,
};
use context::Context;
use context::settings::{self, Settings};
use executor::check_body;
use parser::{
    Name, Syntax, ast, boolean_option, literal_text, refuse, required, strings, syntax_error, text_option,
    unpack,
};
use planner::bind::language_named;
use types::{Category, Error, Result, Type, Volatility, code};

use super::Editor;
use super::text::draft;

const MOST_PARAMETERS: usize = 100;
/// A body is parsed and kept by every thread that calls it.
const LONGEST_BODY_BYTES: usize = 1 << 20;

fn invalid(message: impl Into<String>) -> Error {
    Error::new(code::INVALID_FUNCTION_DEFINITION, message)
}

/// Whether a statement about this kind of object is about routines.
pub fn is_routine_kind(kind: ast::ObjectType) -> bool {
    use ast::ObjectType::*;
    matches!(kind, ObjectFunction | ObjectProcedure | ObjectRoutine)
}

pub fn is_of_kind(routine: &Routine, kind: ast::ObjectType) -> bool {
    kind == ast::ObjectType::ObjectRoutine
        || routine.is_procedure == (kind == ast::ObjectType::ObjectProcedure)
}

pub fn alter_tag(kind: ast::ObjectType) -> &'static str {
    match kind {
        ast::ObjectType::ObjectProcedure => "ALTER PROCEDURE",
        ast::ObjectType::ObjectRoutine => "ALTER ROUTINE",
        _ => "ALTER FUNCTION",
    }
}

impl Editor<'_> {
    pub(super) fn create_routine(&mut self, create: &ast::CreateFunctionStmt) -> Result<&'static str> {
        let name = Name::from_nodes(&create.funcname)?;
        refuse([(name.schema == Some("pg_catalog"), "a routine in a system schema")])?;
        let mut routine = Routine::new(name.name, Language::Sql, String::new());
        (routine.schema, routine.is_procedure) = (self.schema_for(name)?, create.is_procedure);
        routine.rules = catalog::Rules::NEWEST;
        self.require(Privileges::CREATE, routine.schema)?;
        for parameter in &create.parameters {
            self.add_parameter(&mut routine, unpack!(parameter, FunctionParameter)?)?;
        }
        routine.signature = Routine::signature_of(name.name, routine.inputs().map(|input| input.ty));
        self.set_result(&mut routine, create.return_type.as_ref())?;
        let given = self.set_options(&mut routine, &create.options)?;
        if let Some(body) = &create.sql_body {
            if given.contains(&"as") || routine.language != Language::Sql {
                return Err(invalid("an inline body must be the only one, and in the language sql"));
            }
            refuse([(routine.rules != catalog::Rules::NEWEST, "ledgerline.rules with an inline body")])?;
            self.set_standard_body(&mut routine, body)?;
        } else if let Some(lacking) = ["language", "as"].iter().find(|option| !given.contains(option)) {
            return Err(invalid(format!("no {} specified", lacking.replace("as", "function body"))));
        }
        // This body is known to be in quotes. If it passed for a doubtful one, it would keep others from renaming their tables.
        if routine.rules != catalog::Rules::NEWEST && planner::bind::looks_standard(&routine) {
            routine.body.push('\n');
        }
        if routine.result == Type::TRIGGER
            && (routine.language == Language::Sql || !routine.parameters.is_empty())
        {
            return Err(invalid("a trigger function must be in PL/pgSQL, and have no declared arguments"));
        }
        match self.catalog.named(routine.schema, &routine.signature) {
            Some(Object::Routine(old)) if create.replace => {
                self.require_own(old.oid)?;
                check_replacement(old, &routine)?;
                (routine.oid, routine.comment) = (old.oid, old.comment.clone());
            }
            Some(_) => return Err(already_exists(&routine)),
            None => {
                routine.oid = self.catalog.allocate_oid();
                self.edit_role(EVERYONE, |role| _ = role.grants.insert(routine.oid, Privileges::EXECUTE));
            }
        }
        self.unchecked_routine = Some(routine.oid);
        self.catalog.put(routine);
        Ok(if create.is_procedure { "CREATE PROCEDURE" } else { "CREATE FUNCTION" })
    }

    fn set_standard_body(&self, routine: &mut Routine, body: &ast::Node) -> Result<()> {
        let text = standard_statements(body)?.join("; ");
        let is_expression = unpack!(body, ReturnStmt).is_ok();
        routine.standard_body = Some(StandardBody { statements: Sql::draft(&text), is_expression });
        Ok(())
    }

    fn add_parameter(&self, routine: &mut Routine, written: &ast::FunctionParameter) -> Result<()> {
        use ast::FunctionParameterMode::*;
        let mode = match written.mode() {
            FuncParamOut => Mode::Out,
            FuncParamInout => Mode::InOut,
            FuncParamTable => Mode::Table,

            _ => Mode::In,
        };
        let catalog::Column { ty, domain, .. } =
            self.binder().declared_column("", required(&written.arg_type)?)?;
        refuse([(ty.element_or_self().category() == Category::Pseudo, "a parameter of a pseudo-type")])?;
        let default = written.defexpr.as_deref().map(draft).transpose()?;
        let new = Parameter {
            name: written.name.clone(),
            ty,
            mode,
            default,
            domain,
            is_variadic: written.mode() == FuncParamVariadic,
        };
        // In SQL an output is no variable, so it may have the name of an input.
        let clashes = |old: &Parameter| {
            let are_apart = old.is_input() != new.is_input() && ![old.mode, new.mode].contains(&Mode::InOut);
            !new.name.is_empty() && old.name == new.name && !are_apart
        };
        let follows_default = routine.parameters.iter().any(|old| old.default.is_some());
        if routine.parameters.len() == MOST_PARAMETERS {
            let message = format!("functions cannot have more than {MOST_PARAMETERS} arguments");
            return Err(Error::new(code::TOO_MANY_ARGUMENTS, message));
        } else if routine.parameters.iter().any(clashes) {
            return Err(invalid(format!("parameter name \"{}\" used more than once", new.name)));
        } else if new.is_variadic && ty.element().is_none() {
            return Err(invalid("VARIADIC parameter must be an array"));
        } else if (new.is_input() || routine.is_procedure)
            && routine.parameters.iter().any(|old| old.is_variadic)
        {
            return Err(invalid("VARIADIC parameter must be the last input parameter"));
        } else if new.default.is_some() && !new.is_input() {
            return Err(invalid("only input parameters can have default values"));
        } else if new.default.is_none() && follows_default && (new.is_input() || routine.is_procedure) {
            return Err(invalid("parameters after one with a default value must also have defaults"));
        }
        routine.parameters.push(new);
        Ok(())
    }

    fn set_result(&self, routine: &mut Routine, written: Option<&ast::TypeName>) -> Result<()> {
        let implied = match routine.outputs().collect::<Vec<_>>()[..] {
            [] => routine.is_procedure.then_some(Type::VOID),
            [only] if !routine.is_procedure => Some(only.ty),
            _ => Some(Type::RECORD),
        };
        let first_domain = routine.outputs().next().and_then(|first| first.domain);
        routine.result_domain = first_domain.filter(|_| implied != Some(Type::RECORD));
        let Some(written) = written else {
            routine.result = implied.ok_or_else(|| invalid("function result type must be specified"))?;
            return Ok(());
        };
        let (binder, element) = (self.binder(), ast::TypeName { setof: false, ..written.clone() });
        routine.returns_set = written.setof;
        // A lone output has said which row type it is.
        routine.row_of = binder.relation_as_type(&element)?.map(Object::oid);
        routine.row_of.take_if(|oid| implied == Some(Type::composite(*oid)));
        routine.result = match strings(&element.names)?[..] {
            _ if routine.row_of.is_some() => Type::RECORD,
            ["trigger"] | ["pg_catalog", "trigger"] if !written.setof => Type::TRIGGER,
            _ => {
                let declared = binder.declared_column("", &element)?;
                routine.result_domain = declared.domain;
                declared.ty
            }
        };
        match implied {
            Some(implied) if implied != routine.result || routine.row_of.is_some() => {
                Err(invalid(format!("function result type must be {implied} because of OUT parameters")))
            }
            _ => Ok(()),
        }
    }

    /// Returns the names of the options.
    fn set_options<'o>(&self, routine: &mut Routine, options: &'o [ast::Node]) -> Result<Vec<&'o str>> {
        let mut given = Vec::new();
        for option in options {
            let option = unpack!(option, DefElem)?;
            let name = option.defname.as_str();
            if name != "set" && given.contains(&name) {
                return Err(syntax_error("conflicting or redundant options"));
            } else if routine.is_procedure && !["as", "language", "security", "set"].contains(&name) {
                return Err(invalid("invalid attribute in procedure definition"));
            }
            given.push(name);
            match name {
                "as" => routine.body = body_text(required(&option.arg)?)?,
                "language" => routine.language = language_named(&text_option(option)?)?,
                "strict" => routine.strict = boolean_option(option)?,
                "security" => routine.security_definer = boolean_option(option)?,
                "set" => {
                    set_setting(routine, unpack!(required(&option.arg)?, VariableSetStmt)?, self.context)?
                }
                "volatility" => {
                    routine.volatility = match text_option(option)?.as_str() {
                        "immutable" => Volatility::Immutable,
                        "stable" => Volatility::Stable,
                        _ => Volatility::Volatile,
                    }
                }
                _ => self.set_hint(routine, option)?,
            }
        }
        Ok(given)
    }

    fn set_hint(&self, routine: &mut Routine, option: &ast::DefElem) -> Result<()> {
        let wrong = || {
            let message = format!("invalid value for {} of this function", option.defname.to_uppercase());
            Error::new(code::INVALID_PARAMETER_VALUE, message)
        };
        let positive = || text_option(option)?.parse().ok().filter(|number| *number > 0.0).ok_or_else(wrong);
        match (option.defname.as_str(), text_option(option).unwrap_or_default().as_str()) {
            ("cost", _) => routine.hints.cost = Some(positive()?),
            ("rows", _) if routine.returns_set => routine.hints.rows = Some(positive()?),
            ("parallel", "unsafe") => routine.hints.parallel = None,
            ("parallel", word @ ("safe" | "restricted")) => routine.hints.parallel = Some(word.into()),
            ("rows" | "parallel", _) => return Err(wrong()),
            ("leakproof", _) => {
                routine.hints.leakproof = boolean_option(option)?;
                if routine.hints.leakproof {
                    self.require_superuser("define a leakproof function")?;
                }
            }
            (name, _) => return Err(Error::unsupported(format_args!("the function option {name}"))),
        }
        Ok(())
    }

    /// The routine that a statement names, with or without the types of its parameters.
    pub(super) fn find_routine(
        &self,
        kind: ast::ObjectType,
        written: &ast::ObjectWithArgs,
    ) -> Result<Rc<Routine>> {
        let name = Name::from_nodes(&written.objname)?;
        name.schema
            .filter(|schema| *schema != "pg_catalog")
            .map(|it| self.catalog.schema_oid(it))
            .transpose()?;
        let type_of = |node: &ast::Node| Ok(self.binder().declared_column("", unpack!(node, TypeName)?)?.ty);
        let types = written.objargs.iter().map(type_of).collect::<Result<Vec<_>>>()?;
        // Without any IN or OUT, the list may be that of a procedure's call.
        let has_mode = |node: &ast::Node| {
            unpack!(node, FunctionParameter)
                .is_ok_and(|it| it.mode() != ast::FunctionParameterMode::FuncParamDefault)
        };
        let has_modes = written.objfuncargs.iter().any(has_mode);
        let mut found = self.catalog.overloads(name, &self.context.search_path());
        found.retain(|routine| match written.args_unspecified {
            true => is_of_kind(routine, kind),
            false => {
                routine.inputs().map(|it| it.ty).eq(types.iter().copied())
                    || !has_modes && routine.passed().map(|it| it.ty).eq(types.iter().copied())
            }
        });
        match found[..] {
            [] if types::Function::is_built_in(name.name)
                && name.schema.is_none_or(|it| it == "pg_catalog") =>
            {
                Err(Error::unsupported("this statement about a built-in function"))
            }
            [] => Err(Error::new(code::UNDEFINED_FUNCTION, format!("function {name} does not exist"))),
            [only] if is_of_kind(only, kind) => Ok(only.clone()),
            [only] => Err(Error::new(code::WRONG_OBJECT_TYPE, format!("{name} is a {}", only.kind()))),
            _ => Err(Error::new(code::AMBIGUOUS_FUNCTION, format!("function name \"{name}\" is not unique"))),
        }
    }

    /// As [`Self::find_routine`], for a statement that only the owner may make. A copy to edit, and then to put back.
    pub(super) fn own_routine(&self, kind: ast::ObjectType, written: &ast::Node) -> Result<Routine> {
        let routine = self.find_routine(kind, unpack!(written, ObjectWithArgs)?)?;
        self.require_own(routine.oid).map(|()| Routine::clone(&routine))
    }

    pub(super) fn alter_routine(&mut self, alter: &ast::AlterFunctionStmt) -> Result<&'static str> {
        let written = parser::node(Syntax::ObjectWithArgs(required(&alter.func)?.clone()));
        let mut routine = self.own_routine(alter.objtype(), &written)?;
        self.set_options(&mut routine, &alter.actions)?;
        self.catalog.put(routine);
        Ok(alter_tag(alter.objtype()))
    }

    /// Gives a routine another name or schema.
    pub(super) fn move_routine(&mut self, mut routine: Routine, schema: Oid, name: &str) -> Result<()> {
        routine.signature = Routine::signature_of(name, routine.inputs().map(|input| input.ty));
        (routine.schema, routine.name) = (schema, name.into());
        if self.catalog.named(schema, &routine.signature).is_some() {
            return Err(already_exists(&routine));
        }
        self.catalog.put(routine);
        Ok(())
    }

    pub(super) fn drop_routines(&mut self, drop: &ast::DropStmt) -> Result<&'static str> {
        let (kind, mut doomed) = (drop.remove_type(), Vec::new());
        let absences = [code::UNDEFINED_FUNCTION, code::UNDEFINED_OBJECT, code::INVALID_SCHEMA_NAME];
        for written in &drop.objects {
            match self.own_routine(kind, written) {
                Err(error) if drop.missing_ok && absences.contains(&error.code.as_str()) => {
                    self.context.notice(format!("{}, skipping", error.message));
                }
                found => doomed.push(found?.oid),
            }
        }
        let cascade = drop.behavior() == ast::DropBehavior::DropCascade;
        doomed.iter().try_for_each(|&oid| self.drop_object(oid, cascade, &doomed))?;
        Ok(match kind {
            ast::ObjectType::ObjectProcedure => "DROP PROCEDURE",
            ast::ObjectType::ObjectRoutine => "DROP ROUTINE",
            _ => "DROP FUNCTION",
        })
    }

    /// Checks the body of a routine that has just been published. It may call itself, so it had to be there first.
    pub(super) fn check_new_body(&mut self) -> Result<()> {
        let Some(routine) = self.unchecked_routine.take().and_then(|oid| self.catalog.routine(oid)) else {
            return Ok(());
        };
        // The settings of a routine may give its names another meaning than they have now.
        let depends_on_settings = routine.language == Language::Sql
            && routine.standard_body.is_none()
            && !routine.settings.is_empty();
        if depends_on_settings || self.context.settings().get("check_function_bodies")? == "off" {
            return Ok(());
        }
        check_body(routine, self.context).map_err(without_position)
    }
}

fn without_position(mut error: Error) -> Error {
    error.position = None;
    error
}

/// Those of `RETURN …` or of `BEGIN ATOMIC … END`.
fn standard_statements(body: &ast::Node) -> Result<Vec<String>> {
    Ok(match &body.node {
        None => Vec::new(),
        Some(Syntax::List(list)) => {
            list.items.iter().map(standard_statements).collect::<Result<Vec<_>>>()?.concat()
        }
        Some(Syntax::ReturnStmt(it)) => {
            vec![format!("SELECT {}", parser::expression_text(required(&it.returnval)?)?)]
        }
        Some(
            it @ (Syntax::SelectStmt(_)
            | Syntax::InsertStmt(_)
            | Syntax::UpdateStmt(_)
            | Syntax::DeleteStmt(_)
            | Syntax::MergeStmt(_)),
        ) => vec![parser::statement_text(it)?],
        Some(_) => return Err(Error::unsupported("this statement in an unquoted body")),
    })
}

fn body_text(written: &ast::Node) -> Result<String> {
    let [text] = &unpack!(written, List)?.items[..] else { return Err(Error::unsupported("the language c")) };
    let too_long = || Error::new(code::PROGRAM_LIMIT_EXCEEDED, "the definition is too long to be stored");
    Some(literal_text(text)?).filter(|text| text.len() <= LONGEST_BODY_BYTES).ok_or_else(too_long)
}

/// Applies a SET or RESET clause.
fn set_setting(routine: &mut Routine, set: &ast::VariableSetStmt, context: &Context) -> Result<()> {
    use ast::VariableSetKind::*;
    refuse([(
        Context::is_identity(&set.name) || set.name.starts_with("transaction_"),
        "this setting of a routine",
    )])?;
    if set.name == Rules::SETTING {
        let is_old = set.kind() == VarSetValue && settings::written_value(set)? == Rules::OfVersion8.number();
        routine.rules = Rules::OfVersion8;
        // Only a routine that is being defined has no oid yet.
        return refuse([(
            !is_old || routine.oid != 0,
            "any use of ledgerline.rules but to define a routine with 8",
        )]);
    }
    routine.settings.retain(|(name, _)| *name != set.name && set.kind() != VarResetAll);
    let value = match set.kind() {
        VarSetValue => settings::written_value(set)?,
        VarSetCurrent => context.show(&set.name)?,
        _ => return Ok(()),
    };
    context.check_may_set(&set.name, &context.catalog())?;
    Settings::clone(&context.settings()).set(&set.name, &value)?;
    routine.settings.push((set.name.clone(), value));
    Ok(())
}

/// What callers have come to rely on must stay as it is.
fn check_replacement(old: &Routine, new: &Routine) -> Result<()> {
    let result = |routine: &Routine| {
        let fields =
            routine.outputs().filter(|_| routine.result == Type::RECORD).map(|it| (it.name.clone(), it.ty));
        (
            routine.result,
            routine.row_of,
            routine.result_domain,
            routine.returns_set,
            fields.collect::<Vec<_>>(),
        )
    };
    let mut inputs = old.inputs().zip(new.inputs());
    if old.is_procedure != new.is_procedure {
        Err(Error::new(code::WRONG_OBJECT_TYPE, "cannot change routine kind"))
    } else if !old.inputs().map(|it| it.domain).eq(new.inputs().map(|it| it.domain)) {
        Err(Error::unsupported("overloads that differ only in domains"))
    } else if result(old) != result(new) {
        Err(invalid("cannot change return type of existing function"))
    } else if inputs.any(|(old, new)| {
        !old.name.is_empty() && old.name != new.name || old.default.is_some() && new.default.is_none()
    }) {
        Err(invalid("cannot rename an input parameter of an existing function, or remove its default"))
    } else {
        Ok(())
    }
}

fn already_exists(routine: &Routine) -> Error {
    let message = format!("function \"{}\" already exists with same argument types", routine.name);
    Error::new(code::DUPLICATE_FUNCTION, message)
}
