//! From a user's name to a session that has a role, a database and its settings.

use std::net::SocketAddr;
use std::rc::Rc;

use catalog::{
    Catalog, EVERYONE, FIRST_DATABASE, FIRST_DATABASE_NAMES, Privileges, TEMPLATE_DATABASE,
    TEMPLATE_DATABASE_NAME, denied,
};
use context::Context;
use context::settings::{READ_COMMITTED, Settings};
use context::survey::CancelKey;
use protocol::ClusterVersion;
use types::{Error, Result, code};

use super::Session;
use crate::Verifier;

/// What the gateway needs to know of a session that has logged in.
pub struct Login {
    pub key: CancelKey,
    pub role: catalog::Oid,
    pub is_superuser: bool,
}

/// Who a client says that it is, and where it wants to go.
pub struct Claim {
    pub user: String,
    pub database: String,
    catalog: Rc<Catalog>,
}

impl Claim {
    /// All names of the database, if it has several.
    pub fn aliases(&self) -> &'static [&'static str] {
        if FIRST_DATABASE_NAMES.contains(&&*self.database) { &FIRST_DATABASE_NAMES } else { &[] }
    }

    /// The names of the user's role, and of all that it is a member of.
    pub fn groups(&self) -> Vec<String> {
        let groups = self.catalog.role_named(&self.user).map(|role| self.catalog.all_memberships(role.oid));
        // As in PostgreSQL, `+public` in a host rule matches nobody.
        groups
            .into_iter()
            .flatten()
            .filter(|&oid| oid != EVERYONE)
            .filter_map(|oid| Some(self.catalog.role(oid)?.name.clone()))
            .collect()
    }
}

impl Session {
    pub async fn claim(&self) -> Result<Claim> {
        let (user, database) = (self.context.user.clone(), self.context.database_name.clone());
        Ok(Claim { user, database, catalog: self.fresh_catalog().await? })
    }

    /// Has the client prove its claim, by `challenge`. The founder's password is `initial` until it is changed.
    pub async fn log_in(
        &mut self,
        Claim { catalog, .. }: &Claim,
        initial: &Verifier,
        challenge: impl AsyncFnOnce(&Verifier) -> Result<bool>,
    ) -> Result<()> {
        let context = self.context_mut();
        let now = context.services.host.now_micros();
        let role = catalog.role_named(&context.user).filter(|role| role.may_give_password_at(now));
        let verifier = role.and_then(|role| role.verifier_given(initial));
        let is_proven = challenge(&verifier.unwrap_or_else(|| initial.decoy(&context.user))).await?;
        context.login = role.filter(|_| is_proven).map_or(EVERYONE, |role| role.oid);
        context.gave_password = true;
        let message = || format!("password authentication failed for user \"{}\"", context.user);
        is_proven.then_some(()).ok_or_else(|| Error::new(code::INVALID_PASSWORD, message()))
    }

    /// Goes into the database that the client named, if its role may. Until then, the session is in the
    /// first. `startup` is what [`Session::new`] was given, and its settings take effect now.
    /// From here on, other sessions can see this one.
    pub async fn enter_database(
        &mut self,
        startup: &[(String, String)],
        client: Option<SocketAddr>,
    ) -> Result<Login> {
        let catalog = self.fresh_catalog().await?;
        let context = self.context_mut();
        if !context.gave_password {
            let Some(role) = catalog.role_named(&context.user).filter(|role| role.oid != EVERYONE) else {
                let message = format!("role \"{}\" does not exist", context.user);
                return Err(Error::new(code::INVALID_AUTHORIZATION_SPECIFICATION, message));
            };
            context.login = role.oid;
        }
        if !context.is_commands_own && !catalog.role(context.login).is_some_and(|role| role.login) {
            let message = format!("role \"{}\" is not permitted to log in", context.user);
            return Err(Error::new(code::INVALID_AUTHORIZATION_SPECIFICATION, message));
        }
        let may_be_template = context.database_name == TEMPLATE_DATABASE_NAME
            && context.services.database.cluster_version() >= ClusterVersion::V10;
        // The template has no privileges of its own.
        let door;
        (context.database, door) = match catalog.database_oid(&context.database_name) {
            Ok(database) => (database, database),
            Err(_) if may_be_template => (TEMPLATE_DATABASE, FIRST_DATABASE),
            Err(missing) => return Err(missing),
        };
        let may_connect = catalog.privileges(context.login, door).contains(Privileges::CONNECT);
        if !context.is_commands_own && !may_connect {
            let error = denied(format!("permission denied for database \"{}\"", context.database_name));
            return Err(error.with_detail("User does not have CONNECT privilege."));
        }
        context.initial_settings = settings_at_login(context, &catalog, startup)?;
        context.isolation.set(context.initial_settings.isolation);
        self.reset_settings_and_identity();
        if self.is_for_replication {
            self.context.require_replication(&catalog, "start walsender")?;
        }
        let listing = self.engine.sessions.admit(self.context.clone(), self.canceller.clone(), client).await;
        let listing = listing.map_err(|failure| failure.into_error(&self.context))?;
        if !self.context.is_commands_own {
            self.context.check_connection_limits(&catalog).await?;
        }
        let key = self.listing.insert(listing).key;
        let role = self.context.login;
        self.governor.log_in(role);
        Ok(Login { key, role, is_superuser: catalog.is_superuser(role) })
    }

    /// For a command's own session, before it enters its database. Its role need not be allowed to log in, and it has no
    /// limit of time. What it creates is open to nobody else, whatever that role's default privileges say.
    pub fn serve_command(&mut self, imposed_rules: Option<catalog::Rules>) {
        let context = self.context_mut();
        (context.is_commands_own, context.imposed_rules) = (true, imposed_rules);
    }

    /// To be called with each error that the client is sent.
    pub fn audit_error(&self, error: &Error) {
        if error.code == code::INSUFFICIENT_PRIVILEGE {
            self.context.audit_denial(error);
        }
    }

    fn context_mut(&mut self) -> &mut Context {
        Rc::get_mut(&mut self.context).expect("only a portal shares the context")
    }

    /// The catalog of the present, whatever the session's transaction sees.
    pub(super) async fn fresh_catalog(&self) -> Result<Rc<Catalog>> {
        let (context, engine) = (&self.context, &self.context.services);
        let load = engine.aside(async |transaction| engine.catalog(transaction, context.database).await);
        Box::pin(self.unless_long_stopped(load)).await.map_err(|failure| failure.into_error(context))
    }
}

/// What the client asked for, on top of the defaults of its role and database.
fn settings_at_login(
    context: &Context,
    catalog: &Catalog,
    startup: &[(String, String)],
) -> Result<Rc<Settings>> {
    let user = (context.login, context.user.as_str());
    let mut settings = Settings::new(&context.user)?;
    context.assume(&mut settings, user, context::settings::NO_ROLE, catalog)?;
    catalog.database_by_oid(context.database).inspect(|database| settings.show_locale(&database.locale));
    let is_of_database = |name: &str, value: &str| {
        let mut defaults = catalog.database_by_oid(context.database).into_iter().flat_map(|it| &it.defaults);
        defaults.any(|default| default.0 == name && default.1 == value)
    };
    for (name, value) in catalog.defaults(context.login, context.database) {
        let applied = match name.as_str() {
            "role" => context.assume(&mut settings, user, value, catalog),
            // Earlier versions took this for a name of the user's own, which any role could store.
            READ_COMMITTED if !is_of_database(name, value) => Ok(()),
            _ => settings.impose(name, value),
        };
        // A default that has gone bad must not lock out the one who could mend it.
        if let Err(error) = applied {
            context.warn(error.code.as_str(), &error.message);
        }
    }
    if context.is_commands_own {
        settings.impose("statement_time_limit", "0")?;
    }
    settings.set_from_startup(startup)?;
    let role = settings.role().to_owned();
    context.assume(&mut settings, user, &role, catalog)?;
    Ok(context.services.share_settings(settings))
}
