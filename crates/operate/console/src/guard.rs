//! What keeps strangers out of the console.

use base64::Engine;
use futures_util::future::LocalBoxFuture;
use login::{Attempt, Failures, HostRules};
use std::convert::Infallible;
use std::net::SocketAddr;
use subtle::ConstantTimeEq;

/// What host rules call the console, in place of a database.
const DATABASE: &str = "console";
/// The SQLSTATEs that a gateway logs for the same.
const INVALID_PASSWORD: &str = "28P01";
const INVALID_AUTHORIZATION: &str = "28000";
const LONGEST_NAME_BYTES: usize = 63;

pub struct Guard {
    pub certificates: runtime::Certificates,
    pub accounts: Box<dyn Accounts>,
    pub rules: Option<HostRules>,
    /// A bearer token that opens `/metrics` and nothing else.
    pub metrics_token: Option<String>,
}

/// Knows who may log in, which may change.
pub trait Accounts {
    /// `None` if it cannot tell. A user who may not log in has an account that accepts no password.
    fn find<'a>(&'a self, user: &'a str) -> LocalBoxFuture<'a, Option<Account>>;

    /// Runs for as long as the console does.
    fn keep_current(&self) -> LocalBoxFuture<'_, Infallible>;
}

pub struct Account {
    pub groups: Vec<String>,
    pub is_superuser: bool,
    /// Takes a password.
    pub accepts: Box<dyn Fn(&str) -> bool>,
}

/// The other end of a connection.
pub struct Client {
    pub address: SocketAddr,
    pub certified_name: Option<String>,
}

/// Why a request is not served.
pub enum Refusal {
    Stranger,
    CannotTell,
}

/// Who has been let in.
#[derive(PartialEq, Eq)]
pub enum Visitor {
    /// Has no name in a cluster without credentials.
    Operator { name: Option<String>, is_superuser: bool },
    /// Has the token for metrics.
    Scraper,
}

impl Visitor {
    /// The key of a row may be a customer's address, and only a superuser may read every table.
    pub fn may_see_keys(&self) -> bool {
        matches!(self, Visitor::Operator { is_superuser: true, .. })
    }
}

impl Guard {
    /// `offered` is a request's `Authorization` header.
    pub(crate) async fn admit(
        &self,
        offered: &[u8],
        path: &str,
        client: &Client,
        failures: &Failures,
    ) -> Result<Visitor, Refusal> {
        let Some((user, password)) = user_and_password(offered) else {
            let token = self.metrics_token.as_ref().filter(|_| path == "/metrics");
            let is_right =
                token.is_some_and(|token| offered.ct_eq(format!("Bearer {token}").as_bytes()).into());
            let refusal = || client.refuse(None, INVALID_PASSWORD, "the console was given a wrong token");
            return is_right.then_some(Visitor::Scraper).ok_or_else(refusal);
        };
        let account = self.accounts.find(&user).await.ok_or(Refusal::CannotTell)?;
        let attempt = Attempt {
            address: Some(client.address.ip()),
            user: &user,
            database: DATABASE,
            aliases: &[],
            groups: &account.groups,
            certified_name: client.certified_name.as_deref(),
        };
        // No rule waives the password here, since a browser may act for any page that it shows.
        if let Some(Err(refusal)) = self.rules.as_ref().map(|rules| rules.judge(&attempt)) {
            return Err(client.refuse(Some(&user), INVALID_AUTHORIZATION, &refusal.to_string()));
        }
        let is_right = (account.accepts)(&password);
        let reason = "the console was given a wrong password, or a user who may not see it";
        let refusal = (!is_right).then(|| client.refuse(Some(&user), INVALID_PASSWORD, reason));
        failures.hold_back(&attempt, is_right, tokio::time::sleep).await;
        refusal.map_or(Ok(Visitor::Operator { name: Some(user), is_superuser: account.is_superuser }), Err)
    }
}

impl Client {
    fn refuse(&self, user: Option<&str>, code: &str, reason: &str) -> Refusal {
        tracing::warn!(user, client = %self.address, %code, reason, "refused a login");
        Refusal::Stranger
    }
}

fn user_and_password(header: &[u8]) -> Option<(String, String)> {
    let login = base64::prelude::BASE64_STANDARD.decode(header.strip_prefix(b"Basic ")?).ok()?;
    let (user, password) = std::str::from_utf8(&login).ok()?.split_once(':')?;
    (user.len() <= LONGEST_NAME_BYTES).then(|| (user.to_owned(), password.to_owned()))
}
