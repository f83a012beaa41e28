//! Ambushes for the rules that keep the last copy of anything from being deleted, or counted on while it is not durable.

use super::{Fault, Wound};
use crate::cluster::metric;
use crate::network::Effect;
use crate::run::Run;
use consensus::{Disk as _, FileId, MemoryDisk, Operation};
use protocol::message::admin::Admin;
use protocol::{Context, Epoch, Fatal, Key, Node, NodeId, Report, Role, Topology};
use std::task::Waker;
use std::time::Duration;
use storage::engine::{Engine, Snapshot, every_key};

impl Run {
    /// Gives a range extra replicas, lets trimming rely on those, drops them, and cuts the power.
    pub(super) fn ambush_a_narrowing(&mut self) {
        let (topology, settings) = (self.cluster.topology(), &self.cluster.plan.settings);
        let length = settings.sequencer.most_retention
            + 2 * settings.sequencer.trim_interval
            + settings.storage.idle_flush_interval;
        let stayers = topology.ranges.pieces()[0].1.replicas.clone();
        let extras: Vec<_> = topology.nodes_in(Role::Storage).filter(|id| !stayers.contains(id)).collect();
        if settings.placement.is_some() || extras.is_empty() || length > Duration::from_secs(8) {
            return;
        }
        let with_replicas = |run: &mut Run, replicas: Vec<NodeId>| {
            let mut next = Topology::clone(&run.cluster.topology());
            next.ranges.values_mut().next().expect("there is a range").replicas = replicas;
            run.propose(next);
            run.pass(Duration::from_millis(100));
        };
        self.recover();
        let all = [&stayers[..], &extras].concat();
        with_replicas(self, all.clone());
        self.recover();

        // Two replicas flush. If only one of them is an extra, the other loses its disk.
        let (flushing, stalled) = stayers.split_at(2usize.saturating_sub(extras.len()));
        self.strike(Fault::StalledDisk, stalled.to_vec(), length + Duration::from_millis(101));
        self.rush();
        self.pass(length);
        self.stage.count("ranges_narrowed_total");
        with_replicas(self, stayers.clone());
        self.strike(Fault::LostDisk, flushing.to_vec(), Duration::from_millis(50));
        self.strike(Fault::PowerLoss, all, Duration::from_millis(50));
    }

    /// Damages a row on each replica of a range. That is beyond the fault model, but every row is still somewhere.
    ///
    /// The replicas may have rows that are not flushed yet, and the last of them may be behind the others.
    pub(super) fn ambush_every_replica(&mut self) {
        if !self.settle() {
            return;
        }
        self.await_current_storage(None);
        if self.dice.percent(40) {
            self.await_durable_storage();
        }
        let (keys, mut range) = self.dice.pick(self.cluster.topology().ranges.pieces());
        self.dice.shuffle(&mut range.replicas);
        if self.dice.percent(50) {
            // The first gets ahead of the others with its flushes.
            self.rush();
            self.pass(Duration::from_millis(100));
            let (operator, epoch) = (self.cluster.visitor_id(), self.cluster.oracle.borrow().newest_epoch());
            self.cluster.world.inject(operator, range.replicas[0], &Admin::Flush.into());
            self.await_flush_after(epoch, |id| id == range.replicas[0]);
        }
        // The first two replicas get different damage, so between them they have every row.
        if let [_, _, .., laggard] = range.replicas[..]
            && self.dice.percent(40)
        {
            let (before, after) = (self.dice.millis(30..=1_600), self.dice.millis(5..=400));
            let fault = self.dice.pick(&[Fault::Pause, Fault::PowerLoss]);
            self.strike(fault, vec![laggard], before + after);
            self.rush();
            self.pass(before);
            self.await_current_storage(Some(laggard));
        }
        let topology = self.cluster.topology();
        // Placement may have moved the range meanwhile, or have begun to.
        let (same_keys, now) = topology.ranges.get(&keys.start);
        if *same_keys != keys || !now.all_replicas().all(|id| range.replicas.contains(&id)) {
            return;
        }
        let first = self.cluster.rows_of(range.replicas[0]);
        let rows = first.copy().open().commit().and_then(|rows| rows.first_keys(&keys, 64));
        let mut rows = rows.expect("no disk is damaged");
        self.dice.shuffle(&mut rows);
        // The second row is, if possible, one that the second replica has yet to flush.
        let second = self.cluster.rows_of(range.replicas[1]).copy().open().commit().expect("it is in memory");
        if let Some(place @ 1..) = rows.iter().rposition(|key| second.get(key).is_ok_and(|row| row.is_none()))
        {
            rows.swap(1, place);
        }
        // With only two rows, the first replica has the last copy of the second.
        rows.truncate(self.dice.between(2..=3));
        if rows.len() < 2 {
            return;
        }
        let file = if self.dice.percent(70) { keys } else { every_key() };
        let (mut unflushed, epoch) = (Vec::new(), self.cluster.oracle.borrow().newest_epoch());
        for (index, id) in range.replicas.into_iter().enumerate() {
            let key = &rows[index.min(rows.len() - 1)];
            if !self.cluster.rows_of(id).corrupt_key(key.clone(), file.clone()) {
                self.stage.count("rows_damaged_as_they_are_flushed_total");
                unflushed.push(id);
            }
            self.note(format_args!("FAULT {key:?} is damaged on {id}"));
            self.stage.count("rows_damaged_on_every_replica_total");
            self.stage.damaged_stores.borrow_mut().insert(id);
        }
        if self.dice.percent(50) {
            first.compact();
            self.pass(self.cluster.plan.settings.storage.flush_interval + Duration::from_millis(300));
        }
        self.rush();
        // Damage is found only by reading, and a verifier reads everything.
        let verify =
            |run: &mut Run| run.visit(Box::new(storage::Verifier::new(run.cluster.topology(), |_| {})));
        let mut verifiers = vec![verify(self)];
        if !unflushed.is_empty() {
            // The first may read these disks before they have the row, and they never will if it is deleted in time.
            self.await_flush_after(epoch, |id| unflushed.contains(&id));
            unflushed.into_iter().for_each(|id| self.cluster.rows_of(id).spare_unwritten_keys());
            verifiers.push(verify(self));
        }
        self.await_none("these never get rid of their damage", |run| {
            let topology = run.cluster.topology();
            topology.nodes_in(Role::Storage).filter(|id| run.cluster.rows_of(*id).is_corrupt()).collect()
        });
        verifiers.into_iter().for_each(|verifier| self.cluster.world.kill(verifier, true));
        self.await_durable_storage();
    }

    /// Cuts a store's power just after it has taken in a copied file, and lets those rows change while it is away.
    pub(super) fn ambush_a_copy(&mut self) {
        if !self.settle() {
            return;
        }
        // Until the journals have been trimmed, an empty store replays them and copies nothing.
        self.await_durable_storage();
        self.pass(2 * self.cluster.plan.settings.sequencer.trim_interval);
        let store = self.dice.pick(self.cluster.topology().ranges.pieces()).1.replicas[0];
        self.lose_disks(&[store], self.now(), true);
        let (files, until) = (self.dice.between(1..=3), self.now() + Duration::from_secs(2));
        while self.now() < until {
            self.pass(Duration::from_millis(2));
            if self
                .cluster
                .world
                .report(store)
                .is_some_and(|it| metric(&it, "storage_copied_files_total") >= files)
            {
                self.stage.count("copies_cut_short_total");
                self.strike(Fault::PowerLoss, vec![store], Duration::from_millis(300));
                return self.rush();
            }
        }
    }

    pub(super) fn ambush_one_disk(&mut self) {
        if self.settle() {
            let store = self.dice.pick(self.cluster.topology().ranges.pieces()).1.replicas[0];
            let log = self.any_group().1[0];
            self.offer_disks_of_a_later_release(store, log);
            if self.dice.percent(50) {
                self.damage_a_saved_snapshot(store)
            } else {
                self.damage_a_lonely_log(log)
            }
        }
    }

    /// The store is loaded again without a restart, and must not take what is in its memory for durable.
    fn damage_a_saved_snapshot(&mut self, id: NodeId) {
        self.rush();
        self.pass(Duration::from_millis(30));
        self.cluster.rows_of(id).corrupt_saved_snapshot();
        self.pass(Duration::from_millis(60));
        let Some(report) = self.cluster.world.report(id) else { return };
        let restarted =
            self.open_store(id, &self.cluster.rows_of(id).copy()).expect("a sound disk can be opened");
        let [said, found] = [report, restarted].map(|report| metric(&report, "storage_durable_epoch"));
        assert!(said <= found, "not durable: {id} says that epoch {said} is, and has {found} on its disk");
    }

    /// A replica that hears no peer may have the last copy. With the bad bit mended, its log must be whole again.
    fn damage_a_lonely_log(&mut self, id: NodeId) {
        let (now, length) = (self.now(), self.dice.millis(50..=300));
        self.disturb(self.everyone(), vec![id], Effect::Cut, now + length);
        self.kill(&[id], false, now);
        let disk = self.cluster.disks[&id].log().expect("it has a log").clone();
        let last = |run: &Run, disk: MemoryDisk| run.open_log(id, disk).expect("it is its own").last();
        let before = last(self, disk.copy());
        let Some(bit) = disk.corrupt(&mut self.dice.0) else { return };
        self.note(format_args!("FAULT {bit:?} of {id} is flipped while it is cut off"));
        self.damage.machine = self.machine_of(id);
        self.damage.wounds.insert(id, Wound::Hidden);
        self.pass(length);
        let mended = disk.copy();
        mended.flip(bit);
        let after = last(self, mended);
        assert!(after == before, "last copy erased: {id} had {before:?}, and has kept only {after:?}");
    }

    /// Copies of the two disks get bytes that are sound, and that this release cannot decode.
    fn offer_disks_of_a_later_release(&self, store: NodeId, log: NodeId) {
        let (rows, mut key) = (self.cluster.rows_of(store).copy(), Key::end());
        key.extend(&[200]);
        let mut engine = rows.open();
        engine.put(&key, b"new");
        engine.commit().expect("it is in memory");
        assert!(self.open_store(store, &rows).is_err(), "too new: {store} skips a record of an unknown kind");

        let (mut disk, payload) =
            (self.cluster.disks[&log].log().expect("it has a log").copy(), [u8::MAX; 4]);
        let bytes = [4u32.to_le_bytes(), crc32c::crc32c_append(1, &payload).to_le_bytes(), payload].concat();
        disk.execute(vec![Operation::Write { file: FileId(0), offset: 0, bytes }]).expect("it is in memory");
        assert!(self.open_log(log, disk).is_err(), "too new: {log} takes an unknown header for a torn one");
    }

    /// Ends all faults. Returns whether every disk has caught up.
    fn settle(&mut self) -> bool {
        self.recover();
        self.review_damage();
        self.damage.wounds.is_empty()
    }

    /// A replica that is ready may still be two seconds behind, and so lack rows that the journals no longer have.
    fn await_current_storage(&mut self, except: Option<NodeId>) {
        let epoch = self.cluster.oracle.borrow().newest_epoch();
        self.await_none("these never catch up", |run| {
            let is_current =
                |id| run.cluster.world.report(id).is_some_and(|it| it.ready && it.epoch >= Some(epoch));
            let topology = run.cluster.topology();
            topology.nodes_in(Role::Storage).filter(|id| Some(*id) != except && !is_current(*id)).collect()
        });
    }

    /// Until then, the loss of a machine would be one more damaged disk.
    fn await_durable_storage(&mut self) {
        self.pass(Duration::from_millis(25));
        self.recover();
        let epoch = self.cluster.oracle.borrow().newest_epoch();
        self.await_flush_after(epoch, |_| true);
    }

    fn await_flush_after(&mut self, epoch: Epoch, is_awaited: impl Fn(NodeId) -> bool) {
        self.await_none("these never flush", |run| {
            let durable = |id| run.cluster.world.report(id).map(|it| metric(&it, "storage_durable_epoch"));
            run.cluster
                .topology()
                .nodes_in(Role::Storage)
                .filter(|id| is_awaited(*id) && durable(*id) <= Some(epoch.0))
                .collect()
        });
    }

    fn open_store(&self, id: NodeId, disk: &storage::memory::Disk) -> Result<Report, Fatal> {
        let config = self.cluster.plan.settings.storage.clone();
        let mut node = storage::Storage::new(id, self.cluster.topology(), disk.open(), config);
        let mut context = Context::new(id, 0, Waker::noop().clone());
        // If the first turn meets damage, the second loads the store.
        (0..2).try_for_each(|_| node.tick(&mut context).map(drop))?;
        Ok(node.report())
    }

    fn open_log(&self, id: NodeId, disk: MemoryDisk) -> Result<consensus::Group, Fatal> {
        let config =
            consensus::Config::new(self.cluster.plan.topology.cluster, id, consensus::Timing::RELAXED);
        consensus::Group::open(config, Box::new(disk))
    }
}
