//! A statement's waits for something other than the cluster. Meanwhile its transaction takes nobody's place in admission control.

use std::time::Duration;

use futures_util::future::LocalBoxFuture;

use crate::Context;

impl Context {
    /// Waits for the client to send data, or to take some.
    pub async fn await_client<T>(&self, waits: LocalBoxFuture<'_, T>) -> T {
        let transaction = self.activity.transaction.borrow().upgrade();
        match transaction {
            Some(transaction) => transaction.await_client(waits).await,
            None => waits.await,
        }
    }

    /// Sleeps between two looks at what another session is doing.
    pub async fn sleep_aside(&self, duration: Duration) {
        let transaction = self.activity.transaction.borrow().upgrade();
        let sleep = self.services.database.sleep(duration);
        match transaction {
            Some(transaction) => transaction.aside(sleep).await,
            None => sleep.await,
        }
    }
}
