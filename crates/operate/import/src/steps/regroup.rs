//! Follows a partition that has become a table of its own in the source, and a table that has become a partition.
//!
//! Invariant: the commit that takes rows from a table of the target also sets it aside, and keeps readers from it.

use std::collections::BTreeSet;

use anyhow::Result;

use super::Import;
use crate::schema::partitions::Creation;
use crate::state::{self, Carried, State};
use crate::{files, schema, source, sql, target};

impl Import<'_> {
    pub(super) async fn regroup_tables(&mut self) -> Result<()> {
        let Import { arguments, source, target, .. } = self;
        let (state, tables) = (State::reload(target).await?, source::tables(source).await?);
        schema::begin(target).await?;
        let (present, files) = (target::tables(target).await?, files::load(target).await?);
        let parent_of = |name: &&String| present.get(*name)?.as_ref();
        let was_partition = |it: &&source::Table| {
            parent_of(&&it.name).is_some() || files.get(&it.oid).is_some_and(|file| file.table != it.oid)
        };
        let detached =
            Vec::from_iter(tables.iter().filter(|it| !state.knows(&it.name)).filter(was_partition));
        let gone = state.tables.iter().filter(|(name, _)| tables.iter().all(|it| it.name != **name));
        let attached = Vec::from_iter(gone.filter_map(|(name, carried)| {
            let has_it = |it: &&source::Table| {
                it.partition_oids.contains(&carried.oid) || it.partitions.contains(name)
            };
            Some((name, state.carried(&tables).into_iter().find(has_it)?))
        }));
        if detached.is_empty() && attached.is_empty() {
            return Ok(target.roll_back().await?);
        }

        let mut stale = BTreeSet::from_iter(state.set_aside());

        target::drop_early_objects(target).await?;
        target::keep_readers_from(target, []).await?;
        for table in detached {
            let name = &table.name;
            if let Some(parent) = parent_of(&name) {
                target.run(&format!("ALTER TABLE {parent} DETACH PARTITION {name}")).await?;
                stale.extend(std::iter::successors(Some(parent), parent_of).last());
            } else if !present.contains_key(name) {
                // Under its former name, it has the names of its indexes.
                let former = state.carried(&tables).into_iter().find(|it| it.oid == files[&table.oid].table);
                if let Some(former) = former {
                    schema::partitions::drop_surplus(source, target, former).await?;
                    stale.insert(&former.name);
                }
                let creation =
                    Creation::of(source, target, &arguments.from, std::slice::from_ref(name)).await?;
                creation.make(target).await?.iter().for_each(|remark| eprintln!("{remark}"));
            }
            state::save_table(target, name, Some(&Carried::new(table, arguments.piece_size))).await?;
            stale.insert(name);
        }
        // The rearranging of its table attaches it, if it has kept its name.
        for (name, table) in attached {
            let verb = if table.partitions.contains(name) { "TRUNCATE" } else { "DROP" };
            if sql::has_relation(target, name).await? {
                target.run(&format!("{verb} TABLE {name}")).await?;
            }
            state::forget_table(target, name).await?;
            stale.extend([name, &table.name]);
        }
        for name in &stale {
            state::set_aside(target, name).await?;
        }
        target::keep_readers_from(target, stale).await?;
        target.run("COMMIT").await?;
        Ok(())
    }
}
