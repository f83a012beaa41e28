//! The binder: from a parse tree to a plan in which every name and type is resolved.
//!
//! Invariant: every part of the tree is either given PostgreSQL's meaning or refused by name.

mod access_list;
mod body;
mod call;
mod collation;
mod column_rights;
mod counter;
mod cte;
mod declared;
mod delta_choice;
mod domain;
mod doubtful_body;
mod dry_run;
mod expression;
mod extension;
mod from;
mod grouping;
mod guard;
mod identity;
mod inline;
mod key;
mod letter;
mod lock;
mod merge;
mod object_name;
mod old_rules;
mod operator;
mod pairing;
mod part;
mod partition;
mod policy;
mod print;
mod procedural;
mod query;
mod reading;
mod reference;
mod resolve;
mod rewrite;
mod routine;
mod row_type;
mod scope;
mod set_function;
mod shape;
mod stored;
mod text_query;
mod tracer;
mod trigger;
mod typing;
mod unknown_column;
mod variable;
mod vector;
mod view;
mod volatile;
mod window;
mod write;

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;

use catalog::{Among, Catalog, Conditions, Oid, Privileges, Routine};
use parser::{Syntax, unsupported};
use types::{Environment, Error, NO_MODIFIER, Result, Text, Type, code};

pub use self::body::{input_variables, shown_body, source_of};
pub use self::call::is_callable;
pub use self::doubtful_body::looks_standard;
pub use self::dry_run::DryRun;
pub use self::old_rules::{marked, unmarked_expression, unmarked_query};
pub use self::print::Subject;
pub use self::query::{column_name, nulls_first};
pub use self::resolve::Resolver;
pub use self::rewrite::compile_rewrite;
pub use self::routine::{language_named, result_columns, row_type};
pub use self::set_function::may_be_inlined;
pub use self::tracer::Tracer;
pub use self::variable::{Reference, Scope, Variable, compile_in};
pub use self::write::check_distinct;

use self::cte::CteName;
use self::scope::Level;
use self::set_function::{Inlining, MOST_INLINED};
use crate::optimize;
use crate::plan::expression::{Expr, Op, Slot};
use crate::plan::{
    Cte, Label, Layout, Nesting, OutputColumn, PinnedSettings, Plan, Program, RowUse, Statistics,
    TimeLiterals,
};

/// The most slots and operators in a statement, which nested views could otherwise multiply without end.
const MAX_SIZE: usize = 1 << 18;

/// All that the binder may know of the session. Whatever it learns here is built into a plan, so a
/// cached plan must be keyed by it.
pub trait BindContext: Environment {
    /// The catalog as the session's transaction sees it.
    fn catalog(&self) -> Rc<Catalog>;

    /// The schemas in which bare names are looked up, in order.
    fn search_path(&self) -> Rc<[String]>;

    /// Whose rights the session has.
    fn role(&self) -> Oid;

    /// Fails unless `role` has these privileges on an object of `catalog`, and has not lost them since.
    fn require(&self, catalog: &Catalog, role: Oid, wanted: Privileges, object: Oid) -> Result<()>;

    /// Likewise for the session's role, but without USAGE on the schema, since the object has not been named.
    fn require_unnamed(&self, catalog: &Catalog, wanted: Privileges, object: Oid) -> Result<()>;

    /// What is being bound may look at rights while it runs, and not only at those that are required of it now.
    fn note_late_use_of_rights(&self) {}

    /// Present if a right has been lost since the snapshot: the committed catalog there, and the newest.
    fn reduction(&self) -> Option<[Rc<Catalog>; 2]> {
        None
    }

    /// Fails if a view or a routine has since been changed in a way that may take rights from the session.
    fn require_not_withdrawn(&self, _object: Oid) -> Result<()> {
        Ok(())
    }

    /// What is known of a table, if it has been sampled. A plan lists what it was told among its assumptions.
    fn statistics(&self, layout: &Layout) -> Option<Rc<Statistics>>;

    /// Whether every process has a release that can bind a table whose expressions call a function in PL/pgSQL.
    fn is_upgraded(&self) -> bool {
        true
    }

    /// Whether the database has PostgreSQL's READ COMMITTED.
    fn locks_keys(&self) -> bool {
        false
    }

    /// Present if all queries are to be read by these. Only `ledgerline upgrade` asks so, to learn what an older release answered.
    fn imposed_rules(&self) -> Option<catalog::Rules> {
        None
    }

    /// False if the time zone and the order of dates are only those of the literals, and the plan is run under others.
    fn runs_under_its_calendar(&self) -> bool {
        true
    }
}

pub struct Binder<'a> {
    context: &'a dyn BindContext,
    catalog: &'a Catalog,
    search_path: Rc<[String]>,
    /// Whose rights count: the session's, or within a view its owner's.
    role: Option<Oid>,
    slots: Vec<SlotInfo>,
    /// UNKNOWN until a use decides.
    parameters: Vec<Type>,
    /// Those whose type a use has decided.
    inferred: BTreeSet<usize>,
    /// Those whose first use is a cast to a domain that has a length.
    domain_inputs: BTreeSet<usize>,
    /// One for each query that encloses what is being bound, innermost last.
    levels: Vec<Level>,
    ctes: Vec<Cte>,
    cte_names: Vec<CteName>,
    /// The work tables of the recursive queries whose steps are being bound.
    recursing: Vec<usize>,
    subqueries: usize,
    /// That of the first column of the subquery that was bound last.
    subquerys_name: Option<Text>,
    operators: usize,
    writes: bool,
    changes_rows: bool,
    has_effects: bool,
    calls_stable: bool,
    fires_stable: bool,
    /// It calls `pg_notify`, which writes although a read-only transaction may call it.
    notifies: bool,
    /// The same goes for an advisory lock.
    takes_advisory_lock: bool,
    sets_a_sequence: bool,
    row_uses: Vec<(Oid, RowUse)>,
    needs_literals: bool,
    time_literals: Cell<TimeLiterals>,
    labels: RefCell<Vec<Label>>,
    /// These mean what they did, whatever their members are called now.
    earlier_labels: Vec<Label>,
    /// Present while a part of the text is bound as something that was stored under these would be.
    borrowed_rules: Option<catalog::Rules>,
    /// Present within [a mark](old_rules).
    asked_rules: Option<catalog::Rules>,
    /// Literals such as `'now'` are read at once.
    is_for_this_moment: bool,
    possible_deltas: Vec<delta_choice::Candidate>,

    within: Option<reference::Within>,
    resolving: Option<Rc<resolve::Resolving>>,
    /// Within an expression of a table, how many columns that has.
    row_width: Option<usize>,
    /// Within such an expression, the table's row type. Its whole row is a `record` until it is wanted as that.
    own_row_type: Option<Type>,
    /// Within such an expression, the settings under which the bodies of functions are read.
    conditions: Option<Rc<Conditions>>,
    /// It binds stored SQL to see whether that is sound, and not to use it.
    is_checking: bool,
    /// The query is that of a view which is being made, and is not going to be run.
    is_describing: bool,
    /// The tables and views that have been named in FROM so far.
    uses: Vec<lock::Use>,
    /// Within a routine, its variables.
    scope: Option<Scope<'a>>,
    /// What each parameter stands for, if there is a `scope`.
    references: Vec<Reference>,
    /// How many uses of `TG_ARGV` have not been found to be in a place that allows for its first subscript.
    unsettled_arrays: usize,
    /// The routines that are called. The binders of defaults add to it too.
    callees: Rc<RefCell<Vec<Rc<Routine>>>>,
    /// Likewise the users' types that are named, and the relations that strings name.
    named_objects: Rc<RefCell<Vec<Oid>>>,
    /// Likewise the schemas of the functions that are named by the bodies within a table's expressions.
    homes: Rc<RefCell<Vec<Oid>>>,
    /// Likewise whether a built-in function has taken a call that a user's would have fitted.
    has_hidden_routine: Rc<Cell<bool>>,
    /// Within stored SQL, where each `ROW(…)` is. It is known by the address of the names of its fields.
    rows: Vec<(Rc<[Text]>, i32)>,
    /// Likewise in a draft, the edits that would make a row list its values, should it be given a row type.
    unlisted_rows: Vec<(Rc<[Text]>, i32, String)>,
    /// A value has been cast to a domain.
    casts_to_domain: bool,
    /// A value of a composite type has become a `record`: by a cast or NULLIF, or as the whole row in a table's own
    /// expression, such as a trigger's NEW. In PostgreSQL it keeps its type.
    casts_to_record: bool,
    is_in_default_argument: bool,
    /// The column that is being bound may have been a part of a `*`.
    may_be_part_of_star: bool,
    asks_for_writers: Cell<bool>,
    /// How many pieces of stored text this binder is within.
    stored_depth: usize,
    tables: Vec<Rc<Layout>>,
    has_before_triggers: bool,
    /// The tables whose updated rows are shown to a trigger.
    shown_tables: Vec<Oid>,
    column_rights: column_rights::Unreadable,
    asked_rights: column_rights::AskedRights,
    /// The tables whose policies are being bound.
    open_policies: Vec<Oid>,
    /// The table of a write and the views that it goes through, as far as they have yet to be bound. The outermost is last.
    written_views: Vec<Oid>,
    /// All views that have been bound so far.
    views: Vec<Oid>,
    /// See [`Nesting::guarded_views`].
    guarded_views: Vec<Oid>,
    /// See [`Nesting::named_relations`].
    named_relations: Vec<Oid>,
    inlining: Inlining<'a>,
}

#[derive(Clone)]
struct SlotInfo {
    name: Text,
    modifier: i32,
    /// Its modifier is that of a cast, and so is surely the one that it has in PostgreSQL.
    is_cast_to_modifier: bool,
    /// The table and attribute number that it is read from.
    origin: (Oid, i16),
    /// The same of the outermost view that shows it. A client is told this in place of its origin.
    view_column: Option<(Oid, i16)>,
    domain: Option<Oid>,
    collation: collation::Derived,
    /// Its fields, if it is a record of a known shape.
    fields: &'static [(&'static str, Type)],
    shapes: shape::Shapes,
    /// Present if it holds a system table's column that we cannot fill, or cannot always.
    unknown: Option<unknown_column::UnknownColumn>,
}

/// A plan, and the columns to compute from each of its rows.
#[derive(Default)]
pub struct Query {
    pub plan: Plan,
    pub outputs: Vec<Output>,
}

#[derive(Clone)]
pub struct Output {
    pub name: Text,
    pub value: Expr,
}

/// Binds and optimizes a SELECT, INSERT, UPDATE, DELETE, MERGE, CALL or DO.
pub fn compile(statement: &Syntax, parameters: &[Type], context: &dyn BindContext) -> Result<Program> {
    Ok(compile_with(statement, parameters, None, None, context)?.0)
}

/// The same, with `'now'` and its kin read once and for all, and `labels` as they were. The plan must not be shared.
pub fn compile_for_this_moment(
    statement: &Syntax,
    parameters: &[Type],
    labels: &[Label],
    context: &dyn BindContext,
) -> Result<Program> {
    Ok(compile_with(statement, parameters, None, Some(labels), context)?.0)
}

fn compile_with(
    statement: &Syntax,
    parameters: &[Type],
    scope: Option<Scope>,
    for_this_moment: Option<&[Label]>,
    context: &dyn BindContext,
) -> Result<(Program, Vec<Reference>)> {
    let catalog = context.catalog();
    let routine = scope.and_then(|scope| scope.routine);
    let path = routine.map(|it| Binder::new(context, &catalog).path_for_body(it)).transpose()?;
    let has_set_function = Cell::new(false);
    let compile_inlining = |allow_deltas: bool, most_inlined| {
        let room = vec![OnceCell::new(); most_inlined];
        let mut binder = Binder {
            inlining: Inlining::with(&room),
            parameters: parameters.to_vec(),
            is_for_this_moment: for_this_moment.is_some(),
            earlier_labels: for_this_moment.unwrap_or_default().to_vec(),
            ..Binder::new(context, &catalog).in_scope(scope)
        };
        path.iter().for_each(|path| binder.search_path = path.clone());
        let mut query = binder.statement(statement)?;
        has_set_function.set(binder.inlining.has_call);
        let references = binder.references.clone();
        let made_deltas = binder.choose_deltas(&mut query, allow_deltas);
        let tag = match statement {
            Syntax::InsertStmt(_) => "INSERT 0",
            Syntax::UpdateStmt(_) => "UPDATE",
            Syntax::DeleteStmt(_) => "DELETE",
            Syntax::MergeStmt(_) => "MERGE",
            Syntax::CallStmt(_) => "CALL",
            Syntax::DoStmt(_) => "DO",
            _ => "SELECT",
        };
        Ok::<_, Error>((binder.finish(query, tag)?, references, made_deltas))
    };
    let compile = |allow_deltas| {
        let compiled = compile_inlining(allow_deltas, 0)?;
        let is_rechecked = !compiled.0.nesting.targets.is_empty() && context.locks_keys();
        let may_inline = has_set_function.get() && (is_rechecked || !compiled.0.writes && scope.is_none());
        // It may become too complex, or lack a right that only a call may ask for.
        let inlined = may_inline.then(|| compile_inlining(allow_deltas, MOST_INLINED).ok());
        Ok::<_, Error>(inlined.flatten().unwrap_or(compiled))
    };
    let (mut program, references, made_deltas) = compile(true)?;
    if made_deltas {
        program.without_deltas = Some(Box::new(compile(false)?.0));
    }
    Ok((program, references))
}

impl<'a> Binder<'a> {
    pub fn new(context: &'a dyn BindContext, catalog: &'a Catalog) -> Binder<'a> {
        Binder {
            context,
            catalog,
            search_path: context.search_path(),
            role: Some(context.role()),
            slots: Vec::new(),
            parameters: Vec::new(),
            inferred: BTreeSet::new(),
            domain_inputs: BTreeSet::new(),
            levels: Vec::new(),
            ctes: Vec::new(),
            cte_names: Vec::new(),
            recursing: Vec::new(),
            subqueries: 0,
            subquerys_name: None,
            operators: 0,
            writes: false,
            changes_rows: false,
            has_effects: false,
            calls_stable: false,
            fires_stable: false,
            notifies: false,
            takes_advisory_lock: false,
            sets_a_sequence: false,
            row_uses: Vec::new(),
            needs_literals: false,
            time_literals: Cell::default(),
            labels: RefCell::default(),
            earlier_labels: Vec::new(),
            borrowed_rules: None,
            asked_rules: None,
            is_for_this_moment: false,
            possible_deltas: Vec::new(),

            within: None,
            resolving: None,
            row_width: None,
            own_row_type: None,
            conditions: None,
            is_checking: false,
            is_describing: false,
            uses: Vec::new(),
            scope: None,
            references: Vec::new(),
            unsettled_arrays: 0,
            callees: Rc::default(),
            named_objects: Rc::default(),
            homes: Rc::default(),
            has_hidden_routine: Rc::default(),
            rows: Vec::new(),
            unlisted_rows: Vec::new(),
            casts_to_domain: false,
            casts_to_record: false,
            is_in_default_argument: false,
            may_be_part_of_star: false,
            asks_for_writers: Cell::new(false),
            stored_depth: 0,
            tables: Vec::new(),
            has_before_triggers: false,
            shown_tables: Vec::new(),
            column_rights: Default::default(),
            asked_rights: Default::default(),
            open_policies: Vec::new(),
            written_views: Vec::new(),
            views: Vec::new(),
            guarded_views: Vec::new(),
            named_relations: Vec::new(),
            inlining: Inlining::default(),
        }
    }

    /// For looking at what stored text means, which is not running it.
    pub fn unrestricted(self) -> Self {
        Binder { role: None, ..self }
    }

    pub fn along(self, search_path: Rc<[String]>) -> Self {
        Binder { search_path, ..self }
    }

    pub fn statement(&mut self, statement: &Syntax) -> Result<Query> {
        let query = match statement {
            Syntax::SelectStmt(select) => self.select(select),
            Syntax::InsertStmt(insert) => self.with(&insert.with_clause, |binder| binder.insert(insert)),
            Syntax::UpdateStmt(update) => self.with(&update.with_clause, |binder| binder.update(update)),
            Syntax::DeleteStmt(delete) => self.with(&delete.with_clause, |binder| binder.delete(delete)),
            Syntax::MergeStmt(merge) => self.with(&merge.with_clause, |binder| binder.merge(merge)),
            Syntax::CallStmt(call) => self.call_statement(call),
            Syntax::DoStmt(block) => self.do_statement(block),
            other => Err(unsupported(other)),
        }?;
        self.require_named_columns().map(|()| query)
    }

    /// See [`Nesting::is_interleaved`].
    fn is_interleaved(&self) -> bool {
        self.calls_volatile() || self.has_before_triggers || self.changes_rows && self.may_reach_volatile()
    }

    pub fn finish(mut self, mut query: Query, tag: &'static str) -> Result<Program> {
        self.require_named_columns()?;
        self.settle_outputs(&mut query)?;
        parser::refuse([(self.unsettled_arrays > 0, "this use of TG_ARGV, which counts from 0,")])?;
        let (calls_volatile, may_rewrite) = (self.calls_volatile(), self.may_rewrite(&query));
        let nesting = Nesting {
            targets: Vec::new(),
            locks_pass_over_changes: false,
            calls_volatile,
            calls_stable: self.calls_stable,
            fires_stable: self.fires_stable,
            has_effects: self.has_effects,
            asks_for_writers: self.asks_for_writers.get(),
            is_interleaved: self.is_interleaved(),
            changes_row_by_row: false,
            only_routines_write: (calls_volatile || self.notifies)
                && !self.writes
                && !self.takes_advisory_lock,
            is_refused_if_read_only: self.writes,
            tables: std::mem::take(&mut self.tables),
            guarded_views: std::mem::take(&mut self.guarded_views),
            views: std::mem::take(&mut self.views),
            named_relations: std::mem::take(&mut self.named_relations),
            inlined_routines: std::mem::take(&mut self.inlining.routines),
        };
        let from_zero =
            Vec::from_iter(query.outputs.iter_mut().map(|it| self.lets_vector_out(&mut it.value)));
        let returns_rows = tag == "SELECT" || !query.outputs.is_empty();
        let describe =
            |(output, counts_from_zero)| OutputColumn { counts_from_zero, ..self.describe(output) };
        let columns = returns_rows.then(|| query.outputs.iter().zip(from_zero).map(describe).collect());
        let settled = |&ty: &Type| if ty == Type::UNKNOWN { Type::TEXT } else { ty };
        let mut program = Program {
            plan: query.plan,
            outputs: query.outputs.into_iter().map(|output| output.value).collect(),
            columns,
            parameters: self.parameters.iter().map(settled).collect(),
            ctes: self.ctes,
            slot_names: self.slots.into_iter().map(|slot| slot.name).collect(),
            tag,
            writes: self.writes || calls_volatile || self.notifies || self.takes_advisory_lock,
            changes_rows: self.changes_rows,
            row_uses: self.row_uses,
            needs_literals: self.needs_literals,
            time_literals: self.time_literals.get(),
            labels: self.labels.take(),
            domain_inputs: self.domain_inputs.iter().copied().collect(),
            without_deltas: None,
            may_rewrite,
            nesting,
            needs_of_a_pass: None,
            assumptions: Vec::new(),
            lowered: None,
            short_write: None,
        };
        self.asked_rights.require_cover_of(&mut program)?;
        if self.writes && self.context.locks_keys() {
            optimize::add_rechecks(&mut program);
        }
        if program.nesting.tables.iter().any(|layout| layout.router.is_some()) {
            optimize::expand_partitions(&mut program);
        }
        let settings =
            self.context.runs_under_its_calendar().then(|| PinnedSettings::of_session(self.context));
        optimize::rule_out_indexes(&mut program, settings.as_ref());
        optimize::program_with(&mut program, &|layout| self.context.statistics(layout));
        program.lowered = crate::plan::lowered::Lowered::of(&program);
        let layout_of =
            |table| Binder::new(self.context, self.catalog).layout_for_statement(self.catalog.table(table));
        program.short_write = crate::plan::short_write::ShortWrite::of(&program, layout_of);
        Ok(program)
    }

    /// Gives a type to outputs that nothing else has.
    fn settle_outputs(&mut self, query: &mut Query) -> Result<()> {
        query.outputs.iter_mut().try_for_each(|output| self.settle(&mut output.value))
    }

    fn describe(&self, output: &Output) -> OutputColumn {
        let slot = output.value.as_slot().map(|slot| &self.slots[slot]);
        let (table, attribute) = slot.map_or((0, 0), |slot| slot.view_column.unwrap_or(slot.origin));
        let (domain, derived) =
            (self.domain_of(&output.value), self.derive(&output.value).unwrap_or_default());
        let of_domain = self.catalog.domains(domain).next().map(|(_, domain)| domain.base.modifier);
        let modifier = of_domain.unwrap_or_else(|| self.modifier(&output.value));
        OutputColumn {
            table,
            attribute,
            domain,
            collation: derived.declared(),
            has_two_collations: output.value.ty.is_collatable() && derived == collation::Derived::Conflicting,
            ..OutputColumn::new(output.name.clone(), output.value.ty, modifier)
        }
    }

    fn new_slot(&mut self, name: impl Into<Text>) -> Slot {
        governor::work(1);
        self.slots.push(SlotInfo {
            name: name.into(),
            modifier: NO_MODIFIER,
            is_cast_to_modifier: false,
            origin: (0, 0),
            view_column: None,
            domain: None,
            collation: Default::default(),
            fields: &[],
            shapes: Default::default(),
            unknown: None,
        });
        self.slots.len() - 1
    }

    /// A new slot that will hold copies of `output`.
    fn slot_like(&mut self, output: &Output) -> Slot {
        let slot = self.new_slot(output.name.clone());
        self.slots[slot].modifier = self.modifier(&output.value);
        self.slots[slot].is_cast_to_modifier = match &output.value.op {
            Op::Cast(cast) => cast.modifier != NO_MODIFIER,
            Op::Slot(source) => self.slots[*source].is_cast_to_modifier,
            _ => false,
        };
        self.slots[slot].domain = self.domain_of(&output.value);
        self.slots[slot].shapes = self.shapes([&output.value]);
        self.slots[slot].collation =
            self.derive(&output.value).map_or(collation::Derived::Conflicting, |it| it.weakened());
        if let Some(source) = output.value.as_slot() {
            (self.slots[slot].origin, self.slots[slot].fields) =
                (self.slots[source].origin, self.slots[source].fields);
            self.slots[slot].view_column = self.slots[source].view_column;
            self.slots[slot].unknown = self.slots[source].unknown;
        }
        slot
    }

    fn require(&self, privileges: Privileges, object: Oid) -> Result<()> {
        self.role.map_or(Ok(()), |role| self.context.require(self.catalog, role, privileges, object))
    }

    /// Whether this is stored SQL, and no draft, or may be a dump's. An earlier release may have taken what is now rejected.
    fn was_accepted_before(&self) -> bool {
        self.is_in_stored_text() && !self.is_noting() || self.is_lenient() || self.may_be_restoring()
    }

    /// Whether a user has just written it. The same text is drafted again when one of its columns gets another type.
    fn is_newly_written(&self) -> bool {
        !self.was_accepted_before() && self.within.as_ref().is_none_or(|within| !within.is_redraft)
    }

    /// A dump makes its definitions with no schema in its path.
    fn may_be_restoring(&self) -> bool {
        (self.is_noting() || self.is_describing)
            && self.search_path.iter().all(|schema| matches!(schema.as_str(), "" | "pg_catalog"))
    }

    /// Only for a query that is going to be run, by whatever role.
    fn require_up_to_date(&self, table: &catalog::Table) -> Result<()> {
        let will_read = self.role.is_some() && !self.is_describing && !self.is_noting();
        if !will_read {
            return Ok(());
        } else if table.materialized.as_ref().is_some_and(|it| !it.is_populated) {
            let message = format!("materialized view \"{}\" has not been populated", table.name);
            return Err(Error::new(code::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
                .with_hint("Use the REFRESH MATERIALIZED VIEW command."));
        }
        self.catalog.require_up_to_date(table)
    }

    fn is_in_stored_text(&self) -> bool {
        self.stored_depth > 0 || self.within.is_some()
    }

    /// Naming an object takes USAGE on its schema. Stored text was named by whoever wrote its draft.
    fn require_nameable(&self, object: Oid) -> Result<()> {
        self.require_to_name(Privileges::NONE, object)
    }

    fn require_to_name(&self, wanted: Privileges, object: Oid) -> Result<()> {
        if self.is_lenient() {
            Ok(())
        } else if self.is_noting() {
            self.context.require(self.catalog, self.context.role(), wanted, object)
        } else if self.is_in_stored_text() {
            Ok(())
        } else {
            self.require(wanted, object)
        }
    }

    /// The type, table or view of this name, if the session may name it.
    pub fn find_type(&self, name: parser::Name) -> Result<Option<&'a catalog::Object>> {
        let found = self.catalog.find(Among::Types, name, &self.search_path);
        found.iter().try_for_each(|it| self.require_nameable(it.oid()))?;
        Ok(found)
    }

    fn check_size(&self) -> Result<()> {
        if self.slots.len() + self.operators > MAX_SIZE || self.levels.len() > 1000 {
            return Err(Error::new(code::STATEMENT_TOO_COMPLEX, "statement is too complex"));
        }
        Ok(())
    }
}

impl Query {
    fn values(&self) -> Vec<Expr> {
        self.outputs.iter().map(|output| output.value.clone()).collect()
    }
}
