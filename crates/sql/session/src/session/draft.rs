//! Does a Parse, a Bind and a Describe again, when what they worked out rests on a catalog that has been left behind.
//!
//! PostgreSQL's Parse waits for a change of its tables, and then keeps others out. Here it seldom takes a lock, and its
//! transaction may be run again. So a statement is at first only a *draft*.
//!
//! Invariant: a draft runs only with the types that its Parse would infer under the catalog that it runs in, its own
//! transaction's later changes aside, and with parameters that were read as those. If the client has been told
//! otherwise, and that cannot be taken back, it fails with 40001.
//!
//! Invariant: bytes in binary format are read only as the type that they were bound as, whatever a new Parse would infer.

use std::cell::{Cell, OnceCell, RefCell};
use std::rc::{Rc, Weak};

use catalog::Catalog;
use context::failure::{Failure, Outcome};
use context::table_locks;
use parser::{Syntax, ast};
use transaction::Transaction;
use types::{Category, Result, Type, Value};

use super::portal::with_settings;
use super::sink::Sink;
use super::{Prepared, Session, Status, is_in_catalog};
use crate::{Client, Formats, OutputColumn};

/// What a session has been through, by which its drafts tell their age.
#[derive(Default)]
pub struct Counts {
    /// Each ReadyForQuery, and each commit. Nothing before one is run again.
    pub conclusions: u64,
    /// Each ReadyForQuery outside a transaction block.
    pub rests: u64,
    /// Transactions that were given up in order to be run again.
    pub lost_tries: u64,
}

/// What a statement's analysis rests on.
pub struct Draft {
    origin: Rc<Origin>,
    /// The committed catalog, and [`Counts::rests`] then.
    basis: RefCell<(Weak<Catalog>, u64)>,
    /// If it saw its transaction's own changes of schema: [`Counts::lost_tries`] then.
    private_to: Option<u64>,
    /// The analysis that has taken its place.
    successor: OnceCell<Rc<Prepared>>,
    /// It has other columns than the client has heard of, so it serves only a portal whose description can be mended.
    needs_description: bool,
}

/// What all analyses of one Parse have in common.
#[derive(Default)]
struct Origin {
    declared: Vec<Type>,
    /// The parameters' types, at the first analysis, if they have changed since, and the client has not been told.
    former_types: RefCell<Option<Vec<Type>>>,
    /// For a `PREPARE`: what it called those.
    type_names: OnceCell<Vec<ast::Node>>,
    /// [`Counts::rests`] when the statement was first described.
    told_at: Cell<Option<u64>>,
    /// It has been described, or one of its portals has.
    is_described: Cell<bool>,
    /// [`Counts::conclusions`] when it was first run.
    run_at: Cell<Option<u64>>,
}

impl Draft {
    /// Whether the client may by now rely on it, as on any prepared statement.
    fn is_final(&self, now: &Counts) -> bool {
        self.origin.run_at.get().is_some_and(|then| then != now.conclusions)
            || self.origin.told_at.get().is_some_and(|then| then != now.rests)
    }
}

/// The parameters of a Bind, as they were sent.
pub struct SentParameters {
    values: Vec<Option<Box<[u8]>>>,
    formats: Formats,
    /// What the Bind read them as.
    types: Vec<Type>,
}

impl SentParameters {
    /// `None` if to read them again could only give the same.
    pub fn of(values: &[Option<&[u8]>], formats: &Formats, prepared: &Prepared) -> Option<Rc<Self>> {
        let is_plain = |ty: &Type| {
            matches!(ty.category(), Category::Number | Category::String | Category::Boolean)
                && !is_in_catalog(*ty)
                || [Type::UUID, Type::BYTEA, Type::JSON, Type::JSONB].contains(ty)
        };
        let is_inferred = prepared.draft.as_ref().is_some_and(|it| it.origin.declared != prepared.parameters);
        (is_inferred || !prepared.parameters.iter().all(is_plain)).then(|| {
            let values = values.iter().map(|value| value.map(Box::from)).collect();
            Rc::new(SentParameters { values, formats: formats.clone(), types: prepared.parameters.clone() })
        })
    }

    /// The place and the type of each binary value that these `types` would read as something else.
    fn misread_as<'a>(&'a self, types: &'a [Type]) -> impl Iterator<Item = (usize, Type)> + 'a {
        self.types.iter().copied().enumerate().filter(move |&(place, ty)| {
            self.formats.is_binary(place) && self.values[place].is_some() && types.get(place) != Some(&ty)
        })
    }
}

/// The answer to a portal's Describe.
#[derive(Clone)]
pub struct Description {
    columns: Option<Rc<[OutputColumn]>>,
    /// Its size, if it comes just before the answer to the portal's Execute.
    pub bytes_before_answer: Option<u64>,
}

/// What a client can tell of a result's columns, but for the tables that they come from.
pub fn have_same_shape(one: Option<&Rc<[OutputColumn]>>, other: Option<&Rc<[OutputColumn]>>) -> bool {
    fn shape(column: &OutputColumn) -> (&str, Type, i32) {
        (&column.name, column.ty, column.modifier)
    }
    match (one, other) {
        (Some(one), Some(other)) => {
            Rc::ptr_eq(one, other) || one.iter().map(shape).eq(other.iter().map(shape))
        }
        (one, other) => one.is_none() && other.is_none(),
    }
}

/// Whether a value that is read as `old`, and then cast, is what would have been read as `new`.
fn widens((&old, &new): (&Type, &Type)) -> bool {
    let rank = |ty| [Type::INT2, Type::INT4, Type::INT8, Type::NUMERIC].iter().position(|&it| it == ty);
    old == new
        || rank(old).zip(rank(new)).is_some_and(|(old, new)| old < new)
        || [old, new].iter().all(|ty| [Type::TEXT, Type::VARCHAR].contains(ty))
}

impl Prepared {
    pub(super) fn latest(mut self: &Rc<Self>) -> &Rc<Prepared> {
        while let Some(successor) = self.draft.as_ref().and_then(|draft| draft.successor.get()) {
            self = successor;
        }
        self
    }

    /// As its Parse had it.
    fn as_declared(&self, declared: Vec<Type>) -> Prepared {
        Prepared { bound: self.bound.clone(), ..Prepared::new(self.statement.clone(), declared) }
    }

    /// Whether its Binds must go through [`Session::with_former_types`].
    pub(super) fn has_former_types(&self) -> bool {
        self.draft.as_ref().is_some_and(|draft| draft.origin.former_types.borrow().is_some())
    }

    /// Whether it is a draft that may run as it is, so long as it does not wait.
    pub(super) fn is_from_earlier_transaction(&self, now: &Counts) -> bool {
        !self.has_former_types()
            && self
                .draft
                .as_ref()
                .is_some_and(|it| it.basis.borrow().1 != now.rests && it.successor.get().is_none())
    }

    pub(super) fn note_type_names(&self, names: &[ast::Node]) {
        self.draft.iter().for_each(|draft| _ = draft.origin.type_names.set(names.to_vec()));
    }

    pub(super) fn note_description(&self) {
        self.draft.iter().for_each(|draft| draft.origin.is_described.set(true));
    }

    /// Its Describe is being answered.
    pub(super) fn note_telling(&self, now: &Counts) {
        self.note_description();
        self.draft.iter().for_each(|draft| _ = draft.origin.former_types.take());
        self.draft.iter().for_each(|draft| draft.origin.told_at.update(|then| then.or(Some(now.rests))));
    }

    pub(super) fn note_run(&self, now: &Counts) {
        self.draft.iter().for_each(|draft| draft.origin.run_at.update(|then| then.or(Some(now.conclusions))));
    }

    /// Whether its columns are those of another statement or a cursor, which may have been made anew.
    pub(super) fn borrows_columns(&self) -> bool {
        let syntax = self.statement.as_ref().map(|it| &it.syntax);
        matches!(syntax, Some(Syntax::ExecuteStmt(_) | Syntax::FetchStmt(_)))
    }
}

impl Session {
    /// Under PostgreSQL's READ COMMITTED, a statement that writes or locks rows, and whose parameters get their types from its
    /// tables, waits for an open change of those. Its client may rely on the types from now on.
    pub(super) async fn await_changes_of_its_tables(&mut self, prepared: &Prepared) -> Outcome<()> {
        let Some(statement) = prepared.statement.as_ref().filter(|it| it.query().is_some()) else {
            return Ok(());
        };
        self.check_may_grow()?;
        self.preview_catalog().await?;
        let context = &self.context;
        if !context.locks_keys() || context.state.borrow().read_only {
            return Ok(());
        }
        let program = prepared.plan(statement, context)?;
        if program.row_uses.is_empty() || program.parameters == prepared.parameters {
            return Ok(());
        }
        let lock = async |session: &Session, transaction: &Transaction| {
            let program = prepared.plan(statement, &session.context)?;
            table_locks::await_changes(&session.context, transaction, &program).await
        };
        Box::pin(self.edit_catalog(lock)).await
    }

    /// For a statement that has just been `analyzed`, with these `declared` types. `None` if nothing was worked out.
    pub(super) fn draft_of(&self, analyzed: &Prepared, declared: &[Type]) -> Option<Rc<Draft>> {
        let origin = || Rc::new(Origin { declared: declared.to_vec(), ..Origin::default() });
        let has_query = analyzed.statement.as_ref()?.query().is_some();
        let has_result = analyzed.columns.is_some()
            || analyzed.parameters != declared
            || has_query && self.context.catalog().is_private;
        (analyzed.borrows_columns() || has_query && has_result).then(|| self.new_draft(origin(), false))
    }

    fn new_draft(&self, origin: Rc<Origin>, needs_description: bool) -> Rc<Draft> {
        Rc::new(Draft {
            origin,
            basis: RefCell::new(self.present_basis()),
            private_to: self.context.catalog().is_private.then_some(self.counts.lost_tries),
            successor: OnceCell::new(),
            needs_description,
        })
    }

    fn present_basis(&self) -> (Weak<Catalog>, u64) {
        let committed = self.open.as_ref().map(|open| Rc::downgrade(&open.before.catalog));
        (committed.unwrap_or_default(), self.counts.rests)
    }

    /// Makes an ordinary prepared statement of a draft that has become final.
    pub(super) fn finalize(&mut self, name: &str) {
        let Some(prepared) = self.prepared.get_mut(name) else { return };
        if prepared.draft.as_ref().is_some_and(|draft| draft.is_final(&self.counts))
            && !prepared.has_former_types()
        {
            *prepared = Prepared { draft: None, ..Prepared::clone(prepared.latest()) }.shared();
        }
    }

    /// Whether the statement must be analyzed again before it runs in the catalog that has been loaded.
    pub(super) fn is_outdated(&self, prepared: &Prepared) -> Result<bool> {
        let (Some(draft), Some(statement)) = (&prepared.draft, &prepared.statement) else { return Ok(false) };
        if draft.successor.get().is_some() || self.is_of_lost_try(prepared) {
            return Ok(true);
        }
        let ((then, rests_then), (now, rests)) = (draft.basis.borrow().clone(), self.present_basis());
        // PostgreSQL too lets a table change between a Parse and a later transaction.
        let has_moved = rests_then == rests && !then.ptr_eq(&now);
        if has_moved && !draft.is_final(&self.counts) && statement.query().is_some() {
            let program =
                prepared.as_declared(draft.origin.declared.clone()).plan(statement, &self.context)?;
            let columns = self.result_columns(statement, program.columns.clone());
            let is_good = match draft.origin.told_at.get() {
                Some(_) => prepared.parameters.iter().zip(&program.parameters).all(widens),
                None => prepared.parameters == program.parameters,
            };
            if !is_good || !have_same_shape(prepared.columns.as_ref(), columns.as_ref()) {
                return Ok(true);
            }
        }
        draft.basis.replace((now, rests));
        Ok(false)
    }

    /// Whether it knows of objects that have since been made again, with other oids.
    pub(super) fn is_of_lost_try(&self, prepared: &Prepared) -> bool {
        prepared.draft.as_ref().is_some_and(|draft| {
            draft.private_to.is_some_and(|then| then != self.counts.lost_tries)
                && !draft.is_final(&self.counts)
        })
    }

    /// The statement for a Bind whose binary `values` were made for the types that it had when it was prepared.
    pub(super) async fn with_former_types(
        &mut self,
        prepared: Rc<Prepared>,
        values: &[Option<&[u8]>],
        formats: &Formats,
    ) -> Outcome<Rc<Prepared>> {
        let former = prepared.draft.as_ref().and_then(|draft| draft.origin.former_types.borrow().clone());
        let mut types = prepared.parameters.clone();
        for (place, ((ty, former), value)) in
            types.iter_mut().zip(former.unwrap_or_default()).zip(values).enumerate()
        {
            if value.is_some() && formats.fit(values.len()) && formats.is_binary(place) {
                *ty = former;
            }
        }
        if types == prepared.parameters {
            return Ok(prepared);
        }
        Ok(Rc::new(self.analyze(&prepared.as_declared(types)).await?))
    }

    /// Analyzes a draft as its Parse would now. The result takes its place, unless the client may rely on the old one.
    pub(super) async fn parse_again(&mut self, old: &Prepared) -> Outcome<Rc<Prepared>> {
        self.parse_again_for(old, None).await
    }

    /// The same, for a portal that has been `sent` these parameters.
    async fn parse_again_for(
        &mut self,
        old: &Prepared,
        sent: Option<&SentParameters>,
    ) -> Outcome<Rc<Prepared>> {
        let Some(draft) = &old.draft else { return Err(Failure::LiteralsOutdated) };
        if let Some(successor) = draft.successor.get() {
            return Ok(successor.latest().clone());
        }
        let origin = draft.origin.clone();
        let declared = match origin.type_names.get() {
            Some(names) => self.types_named(names).await?,
            None => origin.declared.clone(),
        };
        let mut new = self.analyze(&old.as_declared(declared)).await?;
        let (is_told, has_other_types) = (origin.told_at.get().is_some(), old.parameters != new.parameters);
        if is_told && self.status == Status::Idle && !self.is_of_lost_try(old) {
            // Outside a block, a driver answers this error by preparing the statement again.
            old.check_columns(new.columns.as_ref())?;
        }
        if is_told && (has_other_types || !have_same_shape(old.columns.as_ref(), new.columns.as_ref())) {
            return Err(Failure::LiteralsOutdated);
        }
        let mut types = new.parameters.clone();
        for (place, ty) in sent.iter().flat_map(|sent| sent.misread_as(&new.parameters)) {
            // A type of the catalog may be gone.
            *types.get_mut(place).filter(|_| !is_in_catalog(ty)).ok_or(Failure::LiteralsOutdated)? = ty;
        }
        let keeps_types = types != new.parameters;
        if keeps_types {
            new = self.analyze(&old.as_declared(types)).await?;
        } else if has_other_types && !self.is_of_lost_try(old) {
            origin.former_types.borrow_mut().get_or_insert_with(|| old.parameters.clone());
        }
        let has_other_columns = !have_same_shape(old.columns.as_ref(), new.columns.as_ref());
        let needs_description = draft.needs_description || has_other_columns && origin.is_described.get();
        let new = Rc::new(Prepared { draft: Some(self.new_draft(origin, needs_description)), ..new });
        if !needs_description && !keeps_types {
            draft.successor.get_or_init(|| new.clone());
        }
        Ok(new)
    }

    /// The statement as a Bind must take it now. With `is_in_doubt`, it is looked at even if its parameters need no catalog.
    pub(super) async fn brought_up_to_date(
        &mut self,
        prepared: Rc<Prepared>,
        is_in_doubt: bool,
        sent: Option<&SentParameters>,
    ) -> Outcome<Rc<Prepared>> {
        let looks = is_in_doubt || prepared.parameters.iter().any(|&ty| is_in_catalog(ty));
        if looks {
            Box::pin(self.preview_catalog()).await?;
        }
        if self.is_of_lost_try(&prepared) || looks && self.is_outdated(&prepared)? {
            return Box::pin(self.parse_again_for(&prepared, sent)).await;
        }
        Ok(prepared)
    }

    /// Does a portal's Bind again, and returns its statement and its parameters. It has had these `values` so far.
    pub(super) async fn bind_again(
        &mut self,
        name: &str,
        values: Rc<Vec<Value>>,
        is_in_doubt: bool,
    ) -> Outcome<(Rc<Prepared>, Rc<Vec<Value>>)> {
        let place = self.find_portal(name)?;
        let portal = &mut self.portals[place];
        portal.prepared = portal.prepared.latest().clone();
        let (old, sent) = (portal.as_bound(&self.context), portal.sent.clone());
        let new = match old.borrows_columns() && old.draft.is_some() {
            true => self.parse_again_for(&old, sent.as_deref()).await?,
            false => self.brought_up_to_date(old.clone(), is_in_doubt, sent.as_deref()).await?,
        };
        let portal = &mut self.portals[place];
        let misreads = sent.is_some_and(|sent| sent.misread_as(&new.parameters).next().is_some());
        if misreads || new.columns.as_ref().is_some_and(|columns| !portal.formats.fit(columns.len())) {
            return Err(Failure::LiteralsOutdated);
        }
        if !Rc::ptr_eq(&old, &new) {
            portal.prepared = new;
        }
        let (portal, context) = (&self.portals[place], &self.context);
        let values = match portal.sent.as_deref() {
            Some(SentParameters { values, formats, .. }) => {
                let values = Vec::from_iter(values.iter().map(Option::as_deref));
                let read = || self.read_parameters(&values, &portal.prepared.parameters, formats);
                Rc::new(with_settings(context, portal.bound.settings.clone(), read)?)
            }
            None => values,
        };
        Ok((portal.as_bound(context), values))
    }

    /// Answers a Describe of a portal, in a way that its Execute may yet mend.
    pub fn describe_portal(&mut self, name: &str, client: &mut dyn Client) -> Result<()> {
        let place = self.find_portal(name)?;
        if self.portals[place].prepared.columns.is_some() {
            self.require_not_failed()?;
        }
        let (portal, start) = (&mut self.portals[place], client.position());
        client.describe(portal.prepared.columns.as_deref().zip(Some(&portal.formats)));
        portal.prepared.note_description();
        portal.described_at = Some(start..client.position());
        Ok(())
    }

    /// For an Execute of the portal at `place`, whose answer will start at `position`.
    pub(super) fn description_before(&self, place: usize, position: u64) -> Option<Description> {
        let portal = &self.portals[place];
        let at = portal.described_at.as_ref().filter(|_| portal.prepared.draft.is_some())?;
        let bytes_before_answer = (at.end == position).then_some(at.end - at.start);
        Some(Description { columns: portal.prepared.columns.clone(), bytes_before_answer })
    }
}

impl Sink<'_> {
    /// Due before a portal's statement runs. Sees to it that the client is told of the columns that it will get.
    pub(super) fn mend_description(&mut self, prepared: &Prepared) -> Outcome<()> {
        let (columns, is_mute) = (prepared.columns.as_ref(), self.is_mute());
        let is_true = match &mut self.description {
            None => prepared.draft.as_ref().is_none_or(|draft| !draft.needs_description),
            Some(told) if told.columns.as_ref() == columns => true,
            Some(Description { columns: told, bytes_before_answer: Some(bytes) })
                if !is_mute && self.client.rewind(self.start - *bytes) =>
            {
                let start = self.client.position();
                self.client.describe(prepared.columns.as_deref().zip(Some(self.formats)));
                self.start = self.client.position();
                (*told, *bytes) = (columns.cloned(), self.start - start);
                true
            }
            Some(told) => have_same_shape(told.columns.as_ref(), columns),
        };
        if is_true { Ok(()) } else { Err(Failure::LiteralsOutdated) }
    }
}
