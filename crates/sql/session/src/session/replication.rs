//! A connection that was opened with `replication=database`, and so takes replication commands besides SQL.

use context::Exporter;
use context::activity::shown_query;
use context::failure::Outcome;
use governor::Limits;
use parser::parse_boolean;
use protocol::Node;
use publisher::{Command, Duplex, Sender, SnapshotAction, Start};
use transaction::Isolation;
use types::{Error, NO_MODIFIER, Result, Type, Value, code};

use super::sink::Sink;
use super::{Session, Status};
use crate::{Client, Completion, Formats, OutputColumn};

/// Whether a client's first message asks for a replication connection.
pub(super) fn is_asked_for(startup: &[(String, String)]) -> Result<bool> {
    match startup.iter().find(|(name, _)| name == "replication").map(|(_, value)| value.as_str()) {
        Some("database") => Ok(true),
        Some(other) if parse_boolean(other) != Some(false) => {
            Err(Error::unsupported("physical replication").with_hint("Connect with replication=database."))
        }
        _ => Ok(false),
    }
}

impl Session {
    #[inline]
    pub fn takes_replication_commands(&self) -> bool {
        self.is_for_replication
    }

    /// Runs a Query message that may hold a replication command instead of SQL.
    pub async fn replicate(&mut self, text: &str, client: &mut (impl Client + Duplex)) -> Result<()> {
        self.exported_snapshot = None;
        self.context.exports.withdraw(Exporter::Slot);
        let Some(command) = Command::parse(text) else { return self.simple(text, client).await };
        self.begin_request();
        self.governor.begin_statement(Limits::NONE);
        self.history = None;
        self.context.activity.begin_statement(Some(shown_query(text)));
        let done = async { self.obey(command?, client).await }.await;
        let done = self.conclude(done).map(|tag| client.complete(Completion { tag, rows: None }));
        self.await_client();
        done
    }

    async fn obey(&mut self, command: Command, client: &mut (impl Client + Duplex)) -> Outcome<&'static str> {
        self.require_not_failed()?;
        let catalog = self.fresh_catalog().await?;
        self.context.require_replication(&catalog, "use replication slots")?;
        let context = self.context.clone();
        match command {
            Command::IdentifySystem => {
                let (cluster, lsn) =
                    (context.services.database.topology().cluster, context.services.current_lsn().await?);
                let row = [
                    ("systemid", Type::TEXT, cluster.to_string().into()),
                    ("timeline", Type::INT4, 1.into()),
                    ("xlogpos", Type::TEXT, lsn.to_string().into()),
                    ("dbname", Type::TEXT, context.database_name.as_str().into()),
                ];
                self.send_row(row, client).await.map(|()| "IDENTIFY_SYSTEM")
            }
            Command::CreateSlot { name, plugin, is_temporary, snapshot } => {
                self.check_snapshot_action(snapshot)?;
                let (lsn, transaction) =
                    self.interruptible(context.create_slot(&name, &plugin, is_temporary)).await?;
                let epoch = transaction.snapshot().await?;
                match snapshot {
                    SnapshotAction::Export => self.exported_snapshot = Some(Box::new(transaction)),
                    SnapshotAction::Use => {
                        self.begin().transaction.clone().import_snapshot(epoch).await?;
                        self.load_catalog().await?;
                    }
                    SnapshotAction::Nothing => {}
                }
                let exported = (snapshot == SnapshotAction::Export)
                    .then(|| context.export(epoch, Exporter::Slot))
                    .transpose()?;
                let row = [
                    ("slot_name", Type::TEXT, name.into()),
                    ("consistent_point", Type::TEXT, lsn.to_string().into()),
                    ("snapshot_name", Type::TEXT, exported.into()),
                    ("output_plugin", Type::TEXT, plugin.into()),
                ];
                self.send_row(row, client).await.map(|()| "CREATE_REPLICATION_SLOT")
            }
            Command::DropSlot { name, waits } => {
                self.interruptible(context.drop_slot(&name, waits)).await.map(|()| "DROP_REPLICATION_SLOT")
            }
            Command::Start(start) => {
                self.stream(&start, &catalog, client).await.map(|()| "START_REPLICATION")
            }
        }
    }

    fn check_snapshot_action(&self, action: SnapshotAction) -> Result<()> {
        let is_in_block = self.status != Status::Idle;
        let complaint = match action {
            SnapshotAction::Export if is_in_block => {
                "(SNAPSHOT 'export') must not be called inside a transaction"
            }
            SnapshotAction::Use if !is_in_block => "(SNAPSHOT 'use') must be called inside a transaction",
            SnapshotAction::Use if self.context.isolation_level() == Isolation::ReadCommitted => {
                "(SNAPSHOT 'use') must be called in REPEATABLE READ isolation mode transaction"
            }
            SnapshotAction::Use if self.context.has_snapshot.get() => {
                "(SNAPSHOT 'use') must be called before any query"
            }
            _ => return Ok(()),
        };
        Err(Error::new(code::ACTIVE_SQL_TRANSACTION, format!("CREATE_REPLICATION_SLOT ... {complaint}")))
    }

    async fn stream(
        &self,
        start: &Start,
        catalog: &catalog::Catalog,
        client: &mut (impl Client + Duplex),
    ) -> Outcome<()> {
        if self.status != Status::Idle {
            let message = "START_REPLICATION cannot run inside a transaction block";
            return Err(Error::new(code::ACTIVE_SQL_TRANSACTION, message).into());
        }
        let mut sender = Sender::start(&self.context, start, catalog, client).await?;
        let done = self.interruptible(sender.run()).await;
        sender.finish().await;
        // PostgreSQL ends the COPY and the command separately.
        done.map(|()| client.complete(Completion { tag: "COPY", rows: Some(0) }))
    }

    async fn send_row(&self, row: [(&str, Type, Value); 4], client: &mut dyn Client) -> Outcome<()> {
        let columns = row.each_ref().map(|(name, ty, _)| OutputColumn::new(*name, *ty, NO_MODIFIER));
        let values = row.map(|(.., value)| value).into();
        Ok(Sink::new(client, &Formats::default(), true).send_all([values], &columns, &self.context).await?)
    }
}
