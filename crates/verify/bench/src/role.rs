//! The role that fans' connections have. Nobody sells as a superuser, so by default no figure is measured as one.

use anyhow::{Context, Result};
use client::{Connection, Url};

use crate::arguments::Client;
use crate::session::Session;

/// The benchmark's own role, which it makes when it is given a superuser.
const SHOP: &str = "bench_shop";

/// The same client, with the URLs of an ordinary role. One part `prepares` that role, before the others call this.
pub async fn as_seller(client: &Client, prepares: bool) -> Result<Client> {
    let mut owner = Session::open(&client.urls, 0, &[]).await?;
    if client.as_superuser
        || !owner.finds("SELECT 1 FROM pg_roles WHERE rolname = current_user AND rolsuper").await?
    {
        return Ok(client.clone());
    }
    let urls: Vec<Url> = client.urls.iter().map(|url| url.clone().with_role(SHOP)).collect();
    if prepares {
        let advice = || format!("making the role {SHOP} (give an ordinary role's URL, or --as-superuser)");
        prepare(&mut owner, &urls).await.with_context(advice)?;
    }
    Ok(Client { urls, ..client.clone() })
}

/// Changes only what is amiss, since a change of schema would disturb a sale that is under way.
async fn prepare(owner: &mut Session<'_>, urls: &[Url]) -> Result<()> {
    let mut statements = Vec::new();
    if !owner.finds(&format!("SELECT 1 FROM pg_roles WHERE rolname = '{SHOP}'")).await? {
        match owner.persist(async |it| it.run(&format!("CREATE ROLE {SHOP} LOGIN")).await).await {
            // Another run, or a try that ended in doubt, has made it.
            Err(error) if matches!(error.code(), "42710" | "23505") => {}
            made => drop(made?),
        }
    }
    for table in ["wallets", "inventory", "seats", "orders"] {
        if !owner.finds(&format!("SELECT 1 WHERE has_table_privilege('{SHOP}', '{table}', 'UPDATE')")).await?
        {
            statements.push(format!("GRANT SELECT, INSERT, UPDATE ON {table} TO {SHOP}"));
        }
    }
    if let Some(password) = urls[0].password()
        && Connection::open(&urls[0]).await.is_err_and(|error| error.code().starts_with("28"))
    {
        statements.push(format!("ALTER ROLE {SHOP} PASSWORD '{}'", password.replace('\'', "''")));
    }
    if !statements.is_empty() {
        owner.persist(async |it| it.run(&statements.join("; ")).await).await?;
    }
    Session::open(urls, 0, &[]).await.map(drop)
}
