//! One client's connection to the database, without its socket.
//!
//! A [`Session`] keeps prepared statements, portals and the open transaction. It takes each statement
//! through the `parser`, the `planner` and the `executor`, and runs it again after a conflict when the
//! client cannot tell. An [`Engine`] is what the sessions of one thread share. The answer is
//! PostgreSQL's, or an error that names what is missing.
//!
//! It must never know a socket, a node or the wire protocol. Answers go to a [`Client`], and time and
//! randomness come from a [`Host`], so the simulator runs the same code as a gateway. What a caller
//! needs of the layers below is exported from here.

mod session;

pub use catalog::Verifier;
pub use context::activity::{Sessions, Waiter};
pub use context::client::{BulkSizes, Canceller, Client, Completion, Formats, Host, Stride};
pub use context::services::passes::{Demand, PassHolder, QUESTIONS_FOR_A_PASS};
pub use context::survey::{
    Answer, CancelKey, Costs, Holder, Question, Runner, SessionReport, StatementReport, Status, Stop, Survey,
};
pub use context::temporary::TemporaryFile;
pub use governor::STACK_BYTES;
pub use planner::plan::OutputColumn;
pub use publisher::{Duplex, Incoming};
pub use session::{Claim, Engine, Exchange, Exchangeable, Login, Session, Termination};
pub use transaction::Notification;
