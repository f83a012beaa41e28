//! Lets the driver answer [`Admin::Pledge`](protocol::message::admin::Admin::Pledge), which is about a directory that it knows nothing of.

use std::sync::OnceLock;

type Keeper = Box<dyn Fn(bool) -> bool + Send + Sync>;

static KEEPER: OnceLock<Keeper> = OnceLock::new();

/// `keeper` is told whether a pledge is wanted, and says whether one is in force. It must not wait.
pub fn keep_pledges(keeper: impl Fn(bool) -> bool + Send + Sync + 'static) {
    assert!(KEEPER.set(Box::new(keeper)).is_ok(), "a process has one directory");
}

pub(crate) fn ask(is_wanted: bool) -> bool {
    KEEPER.get().is_some_and(|keeper| keeper(is_wanted))
}
