//! The messages of PostgreSQL's own logical replication, as its manual describes them under "Logical Replication
//! Message Formats". Only committed transactions are ever sent, so protocol versions 1 to 4 look the same.

use std::rc::Rc;

use bytes::BufMut;
use catalog::table_event::{Definition, Truncation};
use catalog::{Catalog, Column, Generated, Object, Oid, Publication, PublishedAction, Route, Table};
use context::Context;
use parser::split_identifiers;
use protocol::HashMap;
use types::{Error, Lsn, Result, Value, code};

use super::excerpt::Sieve;
use super::{Output, Row, Truncated, invalid_option};
use crate::command::{Options, is_on};
use crate::decoder::Commit;
use crate::link::Link;

pub struct PgOutput<'a> {
    context: &'a Context,
    names: Vec<String>,
    is_binary: bool,
    /// What `names` mean at the stream's position.
    publications: Vec<Publication>,
    /// Those of them that are yet to be made there.
    unmade: Vec<Oid>,
    /// What the consumer has last been told of each table, since the catalog changed.
    described: HashMap<Oid, Rc<Table>>,
    sieves: HashMap<Oid, Rc<Sieve>>,
}

/// How a change is sent.
struct Shape {
    /// Its own table, or an ancestor of that.
    named: Rc<Table>,
    sieve: Rc<Sieve>,
    /// As in PostgreSQL, no filter applies to a kind of change that only publications of lower tables ask for.
    is_filtered: bool,
}

impl<'a> PgOutput<'a> {
    pub fn new(options: &Options, context: &'a Context, present: &Catalog) -> Result<PgOutput<'a>> {
        let (mut names, mut is_binary, mut has_version) = (Vec::new(), false, false);
        for (name, value) in options {
            match (name.as_str(), value.as_deref()) {
                ("proto_version", Some("1" | "2" | "3" | "4")) => has_version = true,
                ("publication_names", Some(list)) => names = split_identifiers(list, ','),
                ("binary", value) => is_binary = is_on(name, value)?,
                // These let a publisher send things that we never have.
                ("streaming" | "messages" | "two_phase" | "origin", _) => {}
                (_, value) => return Err(invalid_option(name, value)),
            }
        }
        if !has_version || names.is_empty() {
            let message = "pgoutput needs the options proto_version and publication_names";
            return Err(Error::new(code::INVALID_PARAMETER_VALUE, message));
        }
        names.iter().try_for_each(|name| present.publication(name).map(drop))?;
        Ok(PgOutput {
            context,
            names,
            is_binary,
            publications: Vec::new(),
            unmade: Vec::new(),
            described: HashMap::default(),
            sieves: HashMap::default(),
        })
    }

    /// A name means the publication that had it at the change, or else what it means at the commit, as that was then.
    fn as_of<'p>(&'p self, former: Option<&'p Definition>) -> impl Iterator<Item = &'p Publication> {
        let changed = move || former.into_iter().flat_map(|it| it.publications.values().flatten());
        self.names.iter().zip(&self.publications).map(move |(name, last)| {
            let named = changed().find(|it| it.name == *name);
            named.or_else(|| changed().find(|it| it.oid == last.oid)).unwrap_or(last)
        })
    }

    /// Whether `table` may be sent under another name, or in part. Most are not, and that is quickly seen.
    fn is_reshaped(&self, table: &Table, former: Option<&Definition>) -> bool {
        self.as_of(former).any(|it| it.excerpts.contains_key(&table.oid) || it.root_for(table).is_some())
    }

    /// What the consumer sees of such a change of `table`. The context must show the catalog of its moment.
    /// `None` if that lacks the root, as it does if release 0.4 logged a transaction that went on to drop it.
    fn shape(
        &mut self,
        table: &Rc<Table>,
        former: Option<&Definition>,
        action: PublishedAction,
    ) -> Result<Option<Shape>> {
        let (route, catalog) = (Route::of(table, self.as_of(former)), self.context.catalog());
        let named = match catalog.get(route.named) {
            _ if route.named == table.oid => table,
            Some(Object::Table(root)) => root,
            _ => return Ok(None),
        };
        let has_action = |it: &&Publication| it.actions.contains(&action);
        let is_filtered = route.publications.iter().any(has_action);
        let deciding = route.publications.into_iter().filter(|it| has_action(it) || !is_filtered);
        let excerpts = Vec::from_iter(deciding.map(|it| it.excerpt_of(named)));
        let known = self.sieves.get(&named.oid).filter(|it| it.is_for(named, &excerpts)).cloned();
        let sieve = known.map_or_else(|| Sieve::new(named, &excerpts, self.context).map(Rc::new), Ok)?;
        self.sieves.insert(named.oid, sieve.clone());
        Ok(Some(Shape { named: named.clone(), sieve, is_filtered }))
    }

    /// `is_old_whole` if the row's own table has a full identity, whatever that of its root is.
    fn send_row(&mut self, row: Row, is_old_whole: bool, link: &mut Link) -> Result<()> {
        let Row { table, lsn, old, shows_old, new, action, .. } = row;
        let old = old.filter(|_| shows_old || new.is_none() || table.is_identified_by_all());
        self.describe(table, link)?;
        link.send(lsn, |out| {
            out.put_u8(match action {
                PublishedAction::Insert => b'I',
                PublishedAction::Update => b'U',
                _ => b'D',
            });
            out.put_u32(table.oid);
            let old_tag = if table.is_identified_by_all() { b'O' } else { b'K' };
            old.map_or(Ok(()), |old| self.put_tuple(out, old_tag, table, old, is_old_whole))?;
            new.map_or(Ok(()), |new| self.put_tuple(out, b'N', table, new, true))
        })
    }

    fn describe(&mut self, table: &Rc<Table>, link: &mut Link) -> Result<()> {
        if self.described.insert(table.oid, table.clone()).is_some_and(|known| Rc::ptr_eq(&known, table)) {
            return Ok(());
        }
        let catalog = self.context.catalog();
        for (_, column) in sent_columns(table) {
            let Some(Object::Type(own)) = column.ty.user_id().and_then(|oid| catalog.get(oid)) else {
                continue;
            };
            let prefix = if column.ty.element().is_some() { "_" } else { "" };
            link.send(Lsn(0), |out| {
                out.put_u8(b'Y');
                out.put_u32(column.ty.oid());
                put_text(out, catalog.schema_name(own.schema));
                put_text(out, &format!("{prefix}{}", own.name));
                Ok(())
            })?;
        }
        link.send(Lsn(0), |out| {
            out.put_u8(b'R');
            out.put_u32(table.oid);
            put_text(out, catalog.schema_name(table.schema));
            put_text(out, &table.name);
            out.put_u8(if table.is_identified_by_all() { b'f' } else { b'd' });
            out.put_u16(sent_columns(table).count() as u16);
            for (place, column) in sent_columns(table) {
                out.put_u8(table.is_identified_by(place).into());
                put_text(out, &column.name);
                out.put_u32(column.ty.oid());
                out.put_i32(column.modifier);
            }
            Ok(())
        })
    }

    /// Unless it `is_whole`, the columns that do not identify the row are sent as NULL.
    fn put_tuple(
        &self,
        out: &mut Vec<u8>,
        tag: u8,
        table: &Table,
        row: &[Value],
        is_whole: bool,
    ) -> Result<()> {
        out.put_u8(tag);
        out.put_u16(sent_columns(table).count() as u16);
        for (place, column) in sent_columns(table) {
            let value = &row[place];
            if value.is_null() || !is_whole && !table.is_identified_by(place) {
                out.put_u8(b'n');
                continue;
            }
            out.put_u8(if self.is_binary { b'b' } else { b't' });
            let write = if self.is_binary { types::write_binary } else { types::write_text };
            types::write_framed(value, out, |out| write(value, column.ty, self.context, out))?;
        }
        Ok(())
    }
}

fn too_new(message: String) -> Error {
    Error::new(code::UNDEFINED_OBJECT, message).with_hint(
        "Leave the publication out until the slot has passed its creation, and then copy its tables. Or start again with a new slot.",
    )
}

impl Output for PgOutput<'_> {
    fn publications(&self) -> &[String] {
        &self.names
    }

    /// A name that means nothing at this point of the stream means what it does at present. So no change is lost
    /// between two names of a publication, or between its end and its return. If it means nothing at present either,
    /// the stream stops here until the consumer asks for another, or the publication is back.
    fn adopt(&mut self, catalog: &Catalog, present: &Catalog) -> Result<()> {
        let find = |name: &String| {
            let renamed =
                |newest: &Publication| catalog.publications().find(|it| it.oid == newest.oid).cloned();
            let later = |_| present.publication(name).map(|it| renamed(it).unwrap_or_else(|| it.clone()));
            catalog.publication(name).cloned().or_else(later)
        };
        self.publications = self.names.iter().map(find).collect::<Result<_>>()?;
        self.unmade =
            self.publications.iter().map(|it| it.oid).filter(|&oid| catalog.get(oid).is_none()).collect();
        self.described.clear();
        self.sieves.clear();
        Ok(())
    }

    fn wants(&self, table: &Table, former: Option<&Definition>, action: PublishedAction) -> bool {
        // A partition's truncation cannot be told under its root's name.
        self.as_of(former).any(|then| then.actions.contains(&action) && then.sends(table))
            && (action != PublishedAction::Truncate
                || Route::of(table, self.as_of(former)).named == table.oid)
    }

    /// Its root may have a full identity, and a filter that came after the update was planned may read any column.
    fn looks_at_old_rows(&self, table: &Table, former: Option<&Definition>) -> bool {
        self.is_reshaped(table, former)
    }

    /// PostgreSQL stops at any change from before a publication. To pass over this one would lose it, and its net effect is
    /// not what the application did.
    fn require_foreseen(&self, table: &Table, action: PublishedAction) -> Result<()> {
        let mut wanting =
            self.publications.iter().filter(|it| it.actions.contains(&action) && it.sends(table));
        let is_unmade = |it: &Publication| self.unmade.contains(&it.oid);
        let Some(first) = wanting.next().filter(|first| is_unmade(first) && wanting.all(is_unmade)) else {
            return Ok(());
        };
        let message = format!(
            "publication \"{}\" did not exist at a very large write to \"{}\"",
            first.name, table.name
        );
        Err(too_new(message))
    }

    /// The table was in no publication then, so only a later one can want it.
    fn accept_split(&self, table: &Table, former: Option<&Definition>) -> Result<()> {
        let actions = [PublishedAction::Insert, PublishedAction::Update, PublishedAction::Delete];
        if !actions.into_iter().any(|action| self.wants(table, former, action)) {
            return Ok(());
        }
        let name = &table.name;
        Err(too_new(format!(
            "a publication of \"{name}\" did not exist at an exchange of unique values there"
        )))
    }

    fn begin(&mut self, commit: &Commit, time: i64, link: &mut Link) -> Result<()> {
        link.send(commit.first_lsn, |out| {
            out.put_u8(b'B');
            out.put_u64(commit.lsn.0);
            out.put_i64(time);
            out.put_u32(commit.id);
            Ok(())
        })
    }

    fn truncate(&mut self, tables: &[Truncated], how: Truncation, lsn: Lsn, link: &mut Link) -> Result<()> {
        for &(table, former) in tables {
            let shape = self.shape(table, former, PublishedAction::Truncate)?;
            self.describe(&shape.expect("it is wanted under its own name").sieve.shown, link)?;
        }
        link.send(lsn, |out| {
            out.put_u8(b'T');
            out.put_u32(tables.len() as u32);
            out.put_u8(u8::from(how.cascades) | u8::from(how.restarts_identity) << 1);
            tables.iter().for_each(|(table, _)| out.put_u32(table.oid));
            Ok(())
        })
    }

    fn row(&mut self, row: Row, link: &mut Link) -> Result<()> {
        let Row { table, former, old, new, action, .. } = row;
        let is_old_whole = table.is_identified_by_all();
        if !self.is_reshaped(table, former) {
            return self.send_row(row, is_old_whole, link);
        }
        let Some(Shape { named, sieve, is_filtered }) = self.shape(table, former, action)? else {
            return Ok(());
        };
        let value = |row: &[Value], column: &Column| {
            table.place_of(&column.name).map(|it| row[it].clone()).unwrap_or_default()
        };
        let rearrange = |row| Vec::from_iter(named.columns.iter().map(|it| value(row, it)));
        let [roots_old, roots_new] =
            [old, new].map(|row| row.filter(|_| named.oid != table.oid).map(rearrange));
        let (old, new) = (roots_old.as_deref().or(old), roots_new.as_deref().or(new));
        let row = Row { table: &sieve.shown, old, new, ..row };
        let passed = if is_filtered { sieve.pass(row, self.context)? } else { Some(row) };
        passed.map_or(Ok(()), |row| self.send_row(row, is_old_whole, link))
    }

    fn commit(&mut self, commit: &Commit, time: i64, link: &mut Link) -> Result<()> {
        link.send(commit.end(), |out| {
            out.put_slice(b"C\0");
            out.put_u64(commit.lsn.0);
            out.put_u64(commit.end().0);
            out.put_i64(time);
            Ok(())
        })
    }
}

/// A subscriber computes generated columns for itself.
fn sent_columns(table: &Table) -> impl Iterator<Item = (usize, &Column)> {
    table.visible().filter(|(_, column)| column.generated != Generated::Stored)
}

fn put_text(out: &mut Vec<u8>, text: &str) {
    out.put_slice(text.as_bytes());
    out.put_u8(0);
}
