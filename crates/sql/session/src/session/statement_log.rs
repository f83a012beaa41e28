//! `log_statement`: a line for each statement that a client sends, before it runs.

use context::audit::Origin;
use context::settings::Logged;
use parser::{Syntax, ast};
use types::Value;

use super::{Prepared, Session};

impl Session {
    /// For a Query message. As in PostgreSQL, one that cannot be parsed is not logged.
    pub(super) async fn log_script(&self, text: &str) -> types::Result<()> {
        self.log_at_pace(|| {
            let is_logged = self.engine.parse(text)?.iter().any(|it| self.is_logged(&it.syntax));
            if is_logged {
                self.context.log_statement(Origin::Client, text, []);
            }
            Ok(is_logged)
        })
        .await
    }

    /// For whatever first asks for a portal's rows: an Execute message, or a `FETCH`.
    pub(super) async fn log_portal(&mut self, place: usize) -> types::Result<()> {
        let Some(parameters) = self.portals[place].parameters_to_log.take() else { return Ok(()) };
        self.log_execution(Origin::Client, &self.portals[place].prepared, &parameters).await
    }

    pub(super) async fn log_execution(
        &self,
        origin: Origin,
        prepared: &Prepared,
        parameters: &[Value],
    ) -> types::Result<()> {
        let Some(statement) = prepared.statement.as_ref().filter(|it| self.is_logged(&it.syntax)) else {
            return Ok(());
        };
        self.log_at_pace(|| {
            let text = match statement.shown.get() {
                Some(text) if context::activity::is_shown_whole(text) => text.to_string(),
                _ => parser::print(statement.syntax.clone())?,
            };
            let typed = parameters.iter().zip(prepared.parameters.iter().copied());
            self.context.log_statement(origin, &text, typed);
            Ok(true)
        })
        .await
    }

    /// `log` returns whether it has written a line.
    async fn log_at_pace(&self, log: impl FnOnce() -> types::Result<bool>) -> types::Result<()> {
        if context::failure::stoppable(log)? {
            self.context.keep_pace_with_log().await;
        }
        Ok(())
    }

    fn is_logged(&self, statement: &Syntax) -> bool {
        self.least_that_logs(statement) <= self.context.settings().logged
    }

    fn least_that_logs(&self, statement: &Syntax) -> Logged {
        use Syntax::*;
        let of_inner = |inner: &Option<Box<ast::Node>>| {
            inner.as_ref().and_then(|it| it.node.as_ref()).map_or(Logged::All, |it| self.least_that_logs(it))
        };
        match statement {
            InsertStmt(_) | UpdateStmt(_) | DeleteStmt(_) | MergeStmt(_) | TruncateStmt(_) => Logged::Writes,
            CopyStmt(copy) if copy.is_from => Logged::Writes,
            SelectStmt(select) => {
                let ctes = select.with_clause.iter().flat_map(|with| &with.ctes).flat_map(|cte| &cte.node);
                ctes.map(|cte| self.least_that_logs(cte)).min().unwrap_or(Logged::All)
            }
            CommonTableExpr(cte) => of_inner(&cte.ctequery),
            ExplainStmt(explain) => of_inner(&explain.query),
            PrepareStmt(prepare) => of_inner(&prepare.query),
            ExecuteStmt(execute) => match self.find_prepared(&execute.name).map(|it| it.statement.clone()) {
                // A Parse message can make statements that execute each other.
                Ok(Some(inner)) if matches!(inner.syntax, ExecuteStmt(_) | ExplainStmt(_)) => {
                    Logged::Definitions
                }
                Ok(Some(inner)) => self.least_that_logs(&inner.syntax),
                _ => Logged::All,
            },
            TransactionStmt(_)
            | VariableSetStmt(_)
            | VariableShowStmt(_)
            | CallStmt(_)
            | DoStmt(_)
            | CopyStmt(_)
            | DeclareCursorStmt(_)
            | FetchStmt(_)
            | ClosePortalStmt(_)
            | DeallocateStmt(_)
            | DiscardStmt(_)
            | ListenStmt(_)
            | UnlistenStmt(_)
            | NotifyStmt(_)
            | LockStmt(_)
            | ConstraintsSetStmt(_)
            | VacuumStmt(_)
            | ReindexStmt(_)
            | CheckPointStmt(_) => Logged::All,
            _ => Logged::Definitions,
        }
    }
}
