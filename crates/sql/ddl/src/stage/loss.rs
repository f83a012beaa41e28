//! What the client is told when long work loses to a writer.

use std::time::Duration;

use context::Context;
use context::failure::Failure;

/// A transaction that has taken longer and then loses to a writer would lose again, so its client is told at once.
pub const LONGEST_REPEATED: Duration = Duration::from_secs(5);

/// Keeps long work that has lost to a writer from being run again unasked.
pub fn explain_loss(context: &Context, failure: Failure) -> Failure {
    if failure.is_conflict() && age(context) > LONGEST_REPEATED {
        let hint = "Nothing was changed. Run it again while no other transaction writes the tables involved.";
        return failure.into_error(context).with_hint(hint).into();
    }
    failure
}

/// How long ago the transaction began.
pub fn age(context: &Context) -> Duration {
    let micros = context.services.host.now_micros() - context.transaction_time.get();
    Duration::from_micros(micros.try_into().unwrap_or(0))
}
