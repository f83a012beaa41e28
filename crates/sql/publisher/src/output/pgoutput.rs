//! The messages of PostgreSQL's own logical replication, as its manual describes them under "Logical Replication
//! Message Formats". Only committed transactions are ever sent, so protocol versions 1 to 4 look the same.

use std::rc::Rc;

use bytes::BufMut;
use catalog::table_event::{Definition, Truncation};
use catalog::{Catalog, Column, Generated, Object, Oid, Publication, PublishedAction, Table};
use context::Context;
use parser::split_identifiers;
use protocol::HashMap;
use types::{Error, Lsn, Result, Value, code};

use super::excerpt::Sieve;
use super::{Output, Row, invalid_option};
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

    /// `None` if all of the table is sent.
    fn sieve(
        &mut self,
        table: &Rc<Table>,
        former: Option<&Definition>,
        action: PublishedAction,
    ) -> Result<Option<Rc<Sieve>>> {
        if self.as_of(former).all(|it| !it.excerpts.contains_key(&table.oid)) {
            return Ok(None);
        }
        let senders = self.as_of(former).filter(|it| it.actions.contains(&action) && it.sends(table));
        let excerpts = Vec::from_iter(
            senders.map(|it| it.excerpts.get(&table.oid).filter(|_| !it.schemas.contains(&table.schema))),
        );
        let known = self.sieves.get(&table.oid).filter(|it| it.is_for(table, &excerpts)).cloned();
        let sieve = known.map_or_else(|| Sieve::new(table, &excerpts, self.context).map(Rc::new), Ok)?;
        self.sieves.insert(table.oid, sieve.clone());
        Ok(Some(sieve))
    }

    fn send_row(&mut self, Row { table, lsn, old, new, action, .. }: Row, link: &mut Link) -> Result<()> {
        self.describe(table, link)?;
        link.send(lsn, |out| {
            out.put_u8(match action {
                PublishedAction::Insert => b'I',
                PublishedAction::Update => b'U',
                _ => b'D',
            });
            out.put_u32(table.oid);
            let old_tag = if table.is_identified_by_all() { b'O' } else { b'K' };
            old.map_or(Ok(()), |old| self.put_tuple(out, old_tag, table, old))?;
            new.map_or(Ok(()), |new| self.put_tuple(out, b'N', table, new))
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

    /// With the tag `K`, the columns that do not identify the row are sent as NULL.
    fn put_tuple(&self, out: &mut Vec<u8>, tag: u8, table: &Table, row: &[Value]) -> Result<()> {
        out.put_u8(tag);
        out.put_u16(sent_columns(table).count() as u16);
        for (place, column) in sent_columns(table) {
            let value = &row[place];
            if value.is_null() || tag == b'K' && !table.is_identified_by(place) {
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
        self.as_of(former).any(|then| {
            then.actions.contains(&action)
                && then.sends(table)
                && (action != PublishedAction::Truncate || then.names(table))
        })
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

    fn truncate(&mut self, tables: &[Rc<Table>], how: Truncation, lsn: Lsn, link: &mut Link) -> Result<()> {
        for table in tables {
            let sieve = self.sieve(table, None, PublishedAction::Truncate)?;
            self.describe(sieve.as_ref().map_or(table, |it| &it.shown), link)?;
        }
        link.send(lsn, |out| {
            out.put_u8(b'T');
            out.put_u32(tables.len() as u32);
            out.put_u8(u8::from(how.cascades) | u8::from(how.restarts_identity) << 1);
            tables.iter().for_each(|table| out.put_u32(table.oid));
            Ok(())
        })
    }

    fn row(&mut self, row: Row, link: &mut Link) -> Result<()> {
        let Row { table, former, old, new, action, .. } = row;
        let roots = self.as_of(former).filter(|it| it.sends(table)).filter_map(|it| it.root_for(table));
        if let Some(root) = roots.max_by_key(|root| table.ancestors.iter().position(|it| it == root))
            && let Some(Object::Table(root)) = self.context.catalog().get(root)
        {
            let value = |row: &[Value], column: &Column| {
                table.place_of(&column.name).map(|it| row[it].clone()).unwrap_or_default()
            };
            let [old, new] = [old, new]
                .map(|row| row.map(|row| Vec::from_iter(root.columns.iter().map(|it| value(row, it)))));
            return self.row(Row { table: root, old: old.as_deref(), new: new.as_deref(), ..row }, link);
        }
        match self.sieve(table, former, action)? {
            Some(sieve) => sieve.pass(row, self.context)?.map_or(Ok(()), |row| self.send_row(row, link)),
            None => self.send_row(row, link),
        }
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
