//! `pg_stat_activity`, `pg_stat_progress_*`, `pg_stat_statements` and `pg_locks`, which are about the sessions of all gateways.

use std::collections::BTreeMap;

use catalog::{Catalog, READ_ALL_STATS};
use context::survey::{
    Costs, HolderReport, LockReport, LockTarget, Progress, Runner, SessionReport, Status, Work,
};
use protocol::message::check::QueueMode;
use types::{Fixed, Result, Type, calendar};

use super::{CatalogView, Rows, row};

fn timestamp(micros: impl Into<Option<i64>>) -> Option<i64> {
    micros.into().map(|micros| micros + calendar::UNIX_EPOCH)
}

pub(super) fn address(client: std::net::SocketAddr) -> Result<types::Value> {
    types::parse_text(Type::INET, &client.ip().to_canonical().to_string(), &Fixed::default())
}

/// `client` is `None` for a Unix socket.
pub(super) fn describe_client(
    client: Option<std::net::SocketAddr>,
    started: i64,
    rows: &mut Rows,
) -> Result<()> {
    row!(rows + client_addr: client.map(address).transpose()?, backend_start: timestamp(started),
        client_port: client.map_or(-1, |client| i32::from(client.port())));
    Ok(())
}

fn lock_type(target: LockTarget) -> &'static str {
    match target {
        LockTarget::Row { .. } => "tuple",
        LockTarget::Advisory { .. } => "advisory",
        LockTarget::Other => "object",
    }
}

impl CatalogView<'_> {
    /// Anyone sees who is connected. What they do is shown only to their own role and to `pg_read_all_stats`.
    pub(super) fn may_watch(&self, role: catalog::Oid) -> bool {
        let viewer = self.context.role();
        let may_see = |roles: &Catalog| roles.acts_as(viewer, role) || roles.acts_as(viewer, READ_ALL_STATS);
        self.context.is_true(&self.catalog, may_see)
    }

    /// For either view. No total is known beforehand, which PostgreSQL too shows as zero.
    pub(super) fn pg_stat_progress(&self, session: SessionReport, rows: &mut Rows) {
        let Some(Progress { table, work, rows: done, bytes }) = session.progress else { return };
        if matches!(work, Work::CreateIndex { .. }) != (rows.table.name == "pg_stat_progress_create_index") {
            return;
        }
        row!(rows; pid: session.key.process_id, datid: session.database, datname: session.database_name);
        if !self.may_watch(session.role) {
            return;
        }
        if let Work::CreateIndex { index, is_online } = work {
            let command = if is_online { "CREATE INDEX CONCURRENTLY" } else { "CREATE INDEX" };
            row!(rows + relid: table, index_relid: index, command: command, phase: "building index: scanning table",
                lockers_total: 0i64, lockers_done: 0i64, current_locker_pid: 0i64, blocks_total: 0i64, blocks_done: 0i64,
                tuples_total: 0i64, tuples_done: done as i64, partitions_total: 0i64, partitions_done: 0i64);
        } else {
            let command = if matches!(work, Work::CopyFrom) { "COPY FROM" } else { "COPY TO" };
            row!(rows + relid: table, command: command, bytes_processed: bytes as i64, bytes_total: 0i64,
                tuples_processed: done as i64, tuples_excluded: 0i64);
            rows.set("type", "PIPE".into());
        }
    }

    /// The columns about planning, blocks, WAL and JIT are zero.
    pub(super) fn pg_stat_statements(&self, runner: Runner, query: String, costs: Costs, rows: &mut Rows) {
        let (ms, calls) = (|micros: u64| micros as f64 / 1000.0, costs.calls as f64);
        let mean = costs.total_micros as f64 / calls;
        let deviation = (costs.squares / calls - mean * mean).max(0.0).sqrt();
        row!(rows; userid: runner.role, dbid: runner.database, calls: costs.calls as i64, rows: costs.rows as i64,
            total_exec_time: ms(costs.total_micros), min_exec_time: ms(costs.min_micros),
            max_exec_time: ms(costs.max_micros), mean_exec_time: mean / 1000.0, stddev_exec_time: deviation / 1000.0);
        if self.may_watch(runner.role) {
            row!(rows + queryid: xxhash_rust::xxh3::xxh3_64(query.as_bytes()) as i64, query: query);
        } else {
            row!(rows + query: "<insufficient privilege>");
        }
    }

    pub(super) fn pg_stat_activity(&self, session: SessionReport, rows: &mut Rows) -> Result<()> {
        row!(rows; datid: session.database, datname: session.database_name, pid: session.key.process_id,
            usesysid: session.role, usename: session.user, application_name: session.application);
        if !self.may_watch(session.role) {
            row!(rows + query: "<insufficient privilege>");
            return Ok(());
        }
        let state = match session.waits_for_client {
            None => "active",
            Some(Status::Idle) => "idle",
            Some(Status::InTransaction) => "idle in transaction",
            Some(Status::Failed) => "idle in transaction (aborted)",
        };

        describe_client(session.client, session.started, rows)?;
        row!(rows + xact_start: timestamp(session.transaction_started),
            query_start: timestamp(session.query_started), state_change: timestamp(session.state_changed),
            state: state, query: session.query, backend_type: "client backend");
        match (session.waits_for_client, session.waits_for_lock) {
            (Some(_), _) => row!(rows + wait_event_type: "Client", wait_event: "ClientRead"),
            (None, Some(target)) => row!(rows + wait_event_type: "Lock", wait_event: lock_type(target)),
            (None, None) => {}
        }
        Ok(())
    }
}

/// By PostgreSQL's numbers, which start at 1.
const TABLE_LOCK_MODES: [&str; 8] = [
    "AccessShareLock",
    "RowShareLock",
    "RowExclusiveLock",
    "ShareUpdateExclusiveLock",
    "ShareLock",
    "ShareRowExclusiveLock",
    "ExclusiveLock",
    "AccessExclusiveLock",
];

pub(super) fn pg_locks((locks, holders): (Vec<LockReport>, Vec<HolderReport>), rows: &mut Rows) {
    let numbers = BTreeMap::from_iter(holders.iter().map(|it| (it.process_id, it.transaction)));
    let transaction = |process_id| format!("{process_id}/{}", numbers.get(&process_id).unwrap_or(&0));
    for lock in &locks {
        lock_on_key(lock, rows);
        row!(rows + virtualtransaction: transaction(lock.process_id));
    }
    for holder in holders.iter().filter(|it| !it.relations.is_empty()) {
        let (pid, id) = (holder.process_id, transaction(holder.process_id));
        row!(rows; locktype: "virtualxid", virtualxid: id.as_str(), virtualtransaction: id.as_str(), pid: pid,
            mode: "ExclusiveLock", granted: true);
        for lock in &holder.relations {
            row!(rows; locktype: "relation", database: holder.database, relation: lock.relation, pid: pid,
                virtualtransaction: id.as_str(), granted: lock.is_granted,
                mode: TABLE_LOCK_MODES[usize::from(lock.mode.clamp(1, 8)) - 1]);
        }
    }
}

/// Anyone may read it, so it does not say which row is locked.
fn lock_on_key(lock: &LockReport, rows: &mut Rows) {
    let mode = match lock.mode {
        QueueMode::Add if matches!(lock.target, LockTarget::Advisory { .. }) => "ShareLock",
        QueueMode::Share => "ShareLock",
        // Like that mode, it goes with itself and not with the other two.
        QueueMode::Add => "RowExclusiveLock",
        QueueMode::Exclusive | QueueMode::Hint | QueueMode::Table => "ExclusiveLock",
    };
    row!(rows; locktype: lock_type(lock.target), database: lock.database, pid: lock.process_id, mode: mode,
        granted: lock.is_granted);
    match lock.target {
        LockTarget::Row { table } => row!(rows + relation: table),
        LockTarget::Advisory { high, low, arguments } => {
            row!(rows + classid: high, objid: low, objsubid: i16::from(arguments))
        }
        LockTarget::Other => {}
    }
}
