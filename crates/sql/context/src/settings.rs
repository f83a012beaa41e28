//! SET and SHOW.
//!
//! Invariant: a setting that is accepted is obeyed, or cannot change any answer. One that we obey
//! only at its default refuses other values.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use catalog::{EVERYONE, FOUNDER, FOUNDER_NAME, Oid};
use governor::Priority;
use parser::{Syntax, ast, literal_text, parse_boolean, refuse, required, split_identifiers};
use types::{DateOrder, Error, Result, Styles, TimeZone, calendar, code};

#[derive(Clone, Copy)]
enum Kind {
    ReadOnly,
    /// The default, also spelled in any of these ways.
    Only(&'static [&'static str]),
    /// The default or any of these, which are shown as they are set.
    OneOf(&'static [&'static str]),
    Boolean,
    /// A number from 0 to 1.
    Fraction,
    Text,
}

/// What READ COMMITTED means in a database: `snapshot` isolation, or what it does in `postgresql`. One writer at
/// the weaker level can overwrite anybody's update, so it is set only for a whole database.
pub const READ_COMMITTED: &str = "ledgerline.read_committed";

const TEXT_SEARCH: &str = "default_text_search_config";

/// Each with its default.
const DEFINITIONS: &[(&str, &str, Kind)] = &[
    ("application_name", "", Kind::Text),
    ("bytea_output", "hex", Kind::OneOf(&["escape"])),
    ("check_function_bodies", "on", Kind::Boolean),
    ("client_encoding", "UTF8", Kind::Only(&["utf-8", "unicode", "sql_ascii", "'utf-8'", "'utf8'"])),
    ("client_min_messages", "notice", Kind::Text),
    ("constraint_exclusion", "partition", Kind::Text),
    ("cpu_index_tuple_cost", "0.005", Kind::Text),
    ("cpu_operator_cost", "0.0025", Kind::Text),
    ("cpu_tuple_cost", "0.01", Kind::Text),
    ("cursor_tuple_fraction", "0.1", Kind::Text),
    ("DateStyle", "ISO, MDY", Kind::Text),
    ("data_directory_mode", "0700", Kind::ReadOnly),
    ("deadlock_timeout", "1s", Kind::Text),
    ("default_statistics_target", "100", Kind::Text),
    ("default_table_access_method", "heap", Kind::Only(&[])),
    ("default_tablespace", "", Kind::Only(&[])),
    (TEXT_SEARCH, "pg_catalog.english", Kind::Text),
    ("default_transaction_deferrable", "off", Kind::Boolean),
    ("default_transaction_isolation", "read committed", Kind::Text),
    ("default_transaction_read_only", "off", Kind::Boolean),
    ("default_with_oids", "off", Kind::Only(&["false"])),
    ("effective_cache_size", "4GB", Kind::Text),
    ("effective_io_concurrency", "1", Kind::Text),
    ("enable_async_append", "on", Kind::Boolean),
    ("enable_bitmapscan", "on", Kind::Boolean),
    ("enable_gathermerge", "on", Kind::Boolean),
    ("enable_hashagg", "on", Kind::Boolean),
    ("enable_hashjoin", "on", Kind::Boolean),
    ("enable_incremental_sort", "on", Kind::Boolean),
    ("enable_indexonlyscan", "on", Kind::Boolean),
    ("enable_indexscan", "on", Kind::Boolean),
    ("enable_material", "on", Kind::Boolean),
    ("enable_memoize", "on", Kind::Boolean),
    ("enable_mergejoin", "on", Kind::Boolean),
    ("enable_nestloop", "on", Kind::Boolean),
    ("enable_parallel_append", "on", Kind::Boolean),
    ("enable_parallel_hash", "on", Kind::Boolean),
    ("enable_partition_pruning", "on", Kind::Boolean),
    ("enable_partitionwise_aggregate", "off", Kind::Boolean),
    ("enable_partitionwise_join", "off", Kind::Boolean),
    ("enable_seqscan", "on", Kind::Boolean),
    ("enable_sort", "on", Kind::Boolean),
    ("enable_tidscan", "on", Kind::Boolean),
    ("escape_string_warning", "on", Kind::Boolean),
    ("extra_float_digits", "1", Kind::OneOf(&["2", "3"])),
    ("force_parallel_mode", "off", Kind::OneOf(&["on", "regress", "0", "1"])),
    ("from_collapse_limit", "8", Kind::Text),
    ("geqo", "on", Kind::Boolean),
    ("geqo_effort", "5", Kind::Text),
    ("geqo_generations", "0", Kind::Text),
    ("geqo_pool_size", "0", Kind::Text),
    ("geqo_seed", "0", Kind::Text),
    ("geqo_selection_bias", "2", Kind::Text),
    ("geqo_threshold", "12", Kind::Text),
    ("hash_mem_multiplier", "2", Kind::Text),
    ("idle_in_transaction_session_timeout", "0", Kind::Text),
    ("idle_session_timeout", "0", Kind::Text),
    ("in_hot_standby", "off", Kind::ReadOnly),
    ("integer_datetimes", "on", Kind::ReadOnly),
    ("IntervalStyle", "postgres", Kind::OneOf(&["iso_8601"])),
    ("is_superuser", "on", Kind::ReadOnly),
    ("jit", "off", Kind::Boolean),
    ("jit_above_cost", "100000", Kind::Text),
    ("jit_inline_above_cost", "500000", Kind::Text),
    ("jit_optimize_above_cost", "500000", Kind::Text),
    ("join_collapse_limit", "8", Kind::Text),
    ("lc_collate", "C.UTF-8", Kind::ReadOnly),
    ("lc_ctype", "C.UTF-8", Kind::ReadOnly),
    ("lc_messages", "C", Kind::Only(&[])),
    ("lc_monetary", "C", Kind::Only(&[])),
    ("lc_numeric", "C", Kind::Only(&[])),
    ("lc_time", "C", Kind::Only(&[])),
    ("ledgerline.lowering", "on", Kind::Boolean),
    ("ledgerline.patient_reads", "off", Kind::Boolean),
    ("ledgerline.trace", "off", Kind::Boolean),
    ("ledgerline.verify_rechecks", "off", Kind::Boolean),
    (READ_COMMITTED, "snapshot", Kind::Text),
    ("lock_timeout", "0", Kind::Text),
    ("log_lock_waits", "off", Kind::Boolean),
    ("log_min_duration_statement", "-1", Kind::Text),
    ("log_statement", "none", Kind::Text),
    ("maintenance_work_mem", "64MB", Kind::Text),
    ("max_identifier_length", "63", Kind::ReadOnly),
    ("max_index_keys", "32", Kind::ReadOnly),
    ("max_parallel_maintenance_workers", "2", Kind::Text),
    ("max_parallel_workers", "8", Kind::Text),
    ("max_parallel_workers_per_gather", "0", Kind::Text),
    ("max_prepared_transactions", "0", Kind::ReadOnly),
    ("max_replication_slots", "64", Kind::ReadOnly),
    ("max_wal_senders", "64", Kind::ReadOnly),
    ("min_parallel_index_scan_size", "512kB", Kind::Text),
    ("min_parallel_table_scan_size", "8MB", Kind::Text),
    ("parallel_leader_participation", "on", Kind::Boolean),
    ("parallel_setup_cost", "1000", Kind::Text),
    ("parallel_tuple_cost", "0.1", Kind::Text),
    ("pg_trgm.similarity_threshold", "0.3", Kind::Fraction),
    ("pg_trgm.strict_word_similarity_threshold", "0.5", Kind::Fraction),
    ("pg_trgm.word_similarity_threshold", "0.6", Kind::Fraction),
    ("plan_cache_mode", "auto", Kind::OneOf(&["force_custom_plan", "force_generic_plan"])),
    ("random_page_cost", "4", Kind::Text),
    ("recursive_worktable_factor", "10", Kind::Text),
    ("role", NO_ROLE, Kind::Text),
    ("row_security", "on", Kind::Boolean),
    ("search_path", "\"$user\", public", Kind::Text),
    ("seq_page_cost", "1", Kind::Text),
    ("server_encoding", "UTF8", Kind::ReadOnly),
    ("server_version", concat!("15.0 (Ledgerline ", env!("CARGO_PKG_VERSION"), ")"), Kind::ReadOnly),
    ("server_version_num", "150000", Kind::ReadOnly),
    ("session_authorization", "", Kind::ReadOnly),
    ("session_replication_role", "origin", Kind::OneOf(&["local", "replica"])),
    ("standard_conforming_strings", "on", Kind::Only(&["true"])),
    ("statement_memory_limit", "1GB", Kind::Text),
    ("statement_priority", "auto", Kind::Text),
    ("statement_time_limit", "0", Kind::Text),
    ("statement_timeout", "0", Kind::Text),
    ("synchronize_seqscans", "on", Kind::Boolean),
    (
        "synchronous_commit",
        "on",
        Kind::OneOf(&["true", "false", "off", "local", "remote_write", "remote_apply"]),
    ),
    ("temp_buffers", "8MB", Kind::Text),
    ("temp_file_limit", "16GB", Kind::Text),
    ("TimeZone", "UTC", Kind::Text),
    ("transaction_timeout", "0", Kind::Text),
    ("wal_level", "logical", Kind::ReadOnly),
    ("wal_sender_timeout", "1min", Kind::Text),
    ("work_mem", "4MB", Kind::Text),
    ("xmloption", "content", Kind::Only(&[])),
];

/// The settings whose changes a client is told of.
pub const REPORTED: &[&str] = &[
    "application_name",
    "client_encoding",
    "DateStyle",
    "default_transaction_read_only",
    "in_hot_standby",
    "integer_datetimes",
    "IntervalStyle",
    "is_superuser",
    "server_encoding",
    "server_version",
    "session_authorization",
    "standard_conforming_strings",
    "TimeZone",
];

const MILLISECONDS: &[(&str, u64)] =
    &[("d", 86_400_000), ("h", 3_600_000), ("min", 60_000), ("s", 1000), ("ms", 1)];
const KILOBYTES: &[(&str, u64)] = &[("TB", 1 << 30), ("GB", 1 << 20), ("MB", 1 << 10), ("kB", 1)];
const LONGEST_VALUE_BYTES: usize = 512 << 10;
/// The most settings of its own, such as `app.tenant`, that a session may make.
pub const MOST_SETTINGS: usize = 1024;

/// The value of `role` while the session acts as its own user.
pub const NO_ROLE: &str = "none";

/// Who a session is. It is kept with the settings, because a rollback undoes SET ROLE as it does any SET.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Identity {
    /// `session_user`.
    pub session: Oid,
    /// `current_user`, whose rights count.
    pub current: Oid,
    /// `current` is the owner of the routine or the table whose code is running, and must stay so until that ends.
    pub is_borrowed: bool,
}

/// `log_statement`. Each level logs what those before it do.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Logged {
    Nothing,
    Definitions,
    Writes,
    All,
}

#[derive(Clone)]
pub struct Settings {
    pub identity: Identity,
    /// Those that have been set, by their names in lower case.
    values: BTreeMap<String, String>,
    /// Those that a running routine's `SET` clause has given, and that no plain `SET` has replaced since.
    pub imposed: Vec<String>,
    search_path: Rc<[String]>,
    pub time_zone: TimeZone,
    pub styles: Styles,
    /// Equal for settings under which a statement has the same plan.
    pub for_plans: Rc<str>,
    /// See [`Self::for_literals_of`].
    pub is_only_for_literals: bool,
    pub statement_timeout: Option<Duration>,
    /// As `statement_timeout`, but only a superuser may change it.
    pub statement_time_limit: Option<Duration>,
    pub priority: Priority,
    /// Each statement is followed by a notice of what it waited for.
    pub traces: bool,
    /// Short statements run as [lowered](planner::plan::lowered) plans. It changes no answer.
    pub lowers: bool,
    /// `session_replication_role` is `replica`, so its writes are checked against no foreign key.
    pub is_replica: bool,
    /// For tests: every locked row is rechecked as if it had changed, and must come out the same. That changes no answer,
    /// and costs a read and a copy of the plan for each row. See journal/one-recheck-at-the-lock.md.
    pub verifies_rechecks: bool,
    /// Queries wait for a stalled storage node as long as writes do.
    pub has_patient_reads: bool,
    pub idle_timeout: Option<Duration>,
    pub idle_session_timeout: Option<Duration>,
    pub transaction_timeout: Option<Duration>,
    pub logs_lock_waits: bool,
    /// It says only when a wait is logged. Deadlocks are looked for from the start of a wait.
    pub deadlock_timeout: Duration,
    pub lock_timeout: Option<Duration>,
    /// `log_min_duration_statement`: a statement that takes this long is logged.
    pub slow_statement_time: Option<Duration>,
    pub logged: Logged,
    pub statement_memory_bytes: usize,
    pub temporary_file_bytes: u64,
    pub isolation: &'static str,
    /// See [`READ_COMMITTED`]. At every level, constraints then take the locks that they take in PostgreSQL.
    pub has_postgresql_read_committed: bool,
    pub read_only: bool,
}

impl Settings {
    /// The built-in values.
    pub fn new(user: &str) -> Result<Settings> {
        // Anyone else has no rights until the catalog has been asked.
        let role = if user == FOUNDER_NAME { FOUNDER } else { EVERYONE };
        let mut settings = Settings {
            identity: Identity { session: role, current: role, is_borrowed: false },
            values: BTreeMap::from([("session_authorization".into(), user.into())]),
            imposed: Vec::new(),
            search_path: Rc::new([]),
            time_zone: TimeZone::UTC,
            styles: Styles::default(),
            for_plans: "".into(),
            is_only_for_literals: false,
            statement_timeout: None,
            statement_time_limit: None,
            priority: Priority::Auto,
            traces: false,
            lowers: true,
            is_replica: false,
            verifies_rechecks: false,
            has_patient_reads: false,
            lock_timeout: None,
            slow_statement_time: None,
            logged: Logged::Nothing,
            idle_timeout: None,
            idle_session_timeout: None,
            transaction_timeout: None,
            logs_lock_waits: false,
            deadlock_timeout: Duration::from_secs(1),
            statement_memory_bytes: 1 << 30,
            temporary_file_bytes: 16 << 30,
            isolation: "read committed",
            has_postgresql_read_committed: false,
            read_only: false,
        };
        settings.set("search_path", "\"$user\", public")?;
        Ok(settings)
    }

    /// Applies the parameters of a startup message.
    pub fn set_from_startup(&mut self, startup: &[(String, String)]) -> Result<()> {
        // A parameter overrides the options, wherever it stands.
        startup
            .iter()
            .filter(|(name, _)| name == "options")
            .try_for_each(|(_, value)| self.set_options(value))?;
        for (name, value) in startup {
            match name.as_str() {
                "user" | "database" | "replication" | "options" => {}
                _ => self.set(name, value)?,
            }
        }
        Ok(())
    }

    /// How long a replication stream's consumer may be silent.
    pub fn sender_timeout(&self) -> Result<Option<Duration>> {
        let name = "wal_sender_timeout";
        let millis = quantity(name, &mut self.get(name)?.to_owned(), MILLISECONDS)?;
        Ok((millis > 0).then(|| Duration::from_millis(millis)))
    }

    pub fn is_same_as(&self, other: &Settings) -> bool {
        self.identity == other.identity && self.values == other.values
    }

    /// Reads `-c name=value --name=value`, where a backslash protects any character.
    fn set_options(&mut self, options: &str) -> Result<()> {
        let (mut words, mut characters) = (String::new(), options.chars());
        while let Some(character) = characters.next() {
            match character {
                '\\' => words.extend(characters.next()),
                _ if character.is_ascii_whitespace() => words.push('\0'),
                _ => words.push(character),
            }
        }
        for word in words.split('\0').filter(|&word| !word.is_empty() && word != "-c") {
            let word = word.trim_start_matches("-c").trim_start_matches("--");
            let (name, value) = word.split_once('=').ok_or_else(|| invalid("options", word))?;
            self.set(&name.replace('-', "_"), value)?;
        }
        Ok(())
    }

    /// Takes on an identity that the caller has checked, with the names of its two roles.
    pub fn assume(&mut self, identity: Identity, user: &str, role: &str, is_superuser: bool) -> Result<()> {
        self.identity = identity;
        self.values.insert("session_authorization".into(), user.into());
        self.values.insert("is_superuser".into(), on_or_off(is_superuser));
        self.values.insert("role".into(), role.into());
        // `$user` has a new meaning.
        let path = self.get("search_path")?.to_owned();
        self.set("search_path", &path)
    }

    /// Goes back to being who `other` says.
    pub fn assume_identity_of(&mut self, other: &Settings) -> Result<()> {
        self.assume(other.identity, other.session_user(), other.role(), other.get("is_superuser")? == "on")
    }

    /// About how much memory they take.
    pub fn bytes(&self) -> usize {
        self.values.iter().map(|(name, value)| size_of::<[String; 4]>() + name.len() + value.len()).sum()
    }

    /// Shows the locale of the session's database.
    pub fn show_locale(&mut self, locale: &catalog::Locale) {
        if *locale != catalog::Locale::default() {
            self.values.extend([
                ("lc_collate".into(), locale.collate.clone()),
                ("lc_ctype".into(), locale.ctype.clone()),
            ]);
        }
    }
    pub fn session_user(&self) -> &str {
        self.get("session_authorization").unwrap_or_default()
    }

    pub fn role(&self) -> &str {
        self.get("role").unwrap_or(NO_ROLE)
    }

    pub fn current_user(&self) -> &str {
        if self.role() == NO_ROLE { self.session_user() } else { self.role() }
    }

    /// Whether they agree in all that a query's values commonly depend on.
    pub fn give_the_answers_of(&self, other: &Settings) -> bool {
        let is_own = |setting: &(&String, &String)| setting.0.contains('.') || setting.0 == TEXT_SEARCH;
        self.for_plans == other.for_plans
            && self.values.iter().filter(is_own).eq(other.values.iter().filter(is_own))
    }

    /// Those under which to plan a statement whose literals mean what they did under `earlier`. It is run under these.
    pub fn for_literals_of(&self, earlier: &Settings) -> Result<Settings> {
        let mut settings = self.clone();
        ["timezone", "datestyle"].into_iter().try_for_each(|name| settings.set(name, earlier.get(name)?))?;
        let for_plans = format!("\0{}", settings.for_plans).into();
        Ok(Settings { for_plans, is_only_for_literals: true, ..settings })
    }

    /// Those under which to plan a statement whose names mean what they did along an earlier `search_path`.
    pub fn for_names_along(&self, search_path: Rc<[String]>) -> Result<Settings> {
        let mut settings = Settings { search_path, ..self.clone() };
        settings.derive_key_for_plans()?;
        Ok(settings)
    }

    /// Those under which to plan a statement for the role and the search path of `earlier`.
    pub fn for_role_of(&self, earlier: &Settings) -> Result<Settings> {
        let mut settings = self.clone();
        settings.assume_identity_of(earlier)?;
        settings.set("row_security", earlier.get("row_security")?)?;
        settings.for_names_along(earlier.search_path())
    }

    /// Whether a date or a time means the same under both.
    #[inline]
    pub fn read_literals_as(&self, other: &Settings) -> bool {
        self.time_zone == other.time_zone && self.styles.date_order == other.styles.date_order
    }

    pub fn search_path(&self) -> Rc<[String]> {
        self.search_path.clone()
    }

    pub fn get(&self, name: &str) -> Result<&str> {
        let set = self.values.get(&name.to_ascii_lowercase()).map(String::as_str);
        set.or(definition(name).map(|definition| definition.1)).ok_or_else(|| unrecognized(name))
    }

    pub fn all(&self) -> impl Iterator<Item = (&'static str, &str)> {
        DEFINITIONS.iter().filter_map(|definition| Some((definition.0, self.get(definition.0).ok()?)))
    }

    /// Only the general way logs, and only it can leave foreign keys unchecked.
    fn may_lower(&self) -> bool {
        self.logged < Logged::Writes && !self.is_replica
    }

    /// Sets what the session's user asks for.
    pub fn set(&mut self, name: &str, value: &str) -> Result<()> {
        if is_limit(name) && self.get("is_superuser")? != "on" {
            return Err(not_allowed_to_set(name));
        }
        if name.eq_ignore_ascii_case(READ_COMMITTED) && self.get(name)? != value {
            return Err(only_for_a_database());
        }
        self.impose(name, value)
    }

    /// Sets a value that somebody with the right to do so has stored.
    pub fn impose(&mut self, name: &str, value: &str) -> Result<()> {
        if value.len() > LONGEST_VALUE_BYTES {
            return Err(Error::new(code::PROGRAM_LIMIT_EXCEEDED, "the value of a setting is too long"));
        }
        let name = name.to_ascii_lowercase();
        let is = |other: &&str| other.eq_ignore_ascii_case(value);
        let mut value = match definition(&name) {
            None if name.starts_with("plpgsql.") && !value.is_empty() => {
                return Err(Error::unsupported(format_args!("the setting {name}")));
            }
            // The importer stores the one exception with a database.
            None if name.starts_with("ledgerline.") && name != "ledgerline.stale_tables" => {
                let message = format!("invalid configuration parameter name \"{name}\"");
                return Err(Error::new(code::INVALID_NAME, message)
                    .with_detail("\"ledgerline\" is a reserved prefix."));
            }
            None if name.contains('.') && !name.split('.').all(is_plain_word) => {
                let message = format!("invalid configuration parameter name \"{name}\"");
                return Err(Error::new(code::INVALID_NAME, message));
            }
            None if name.contains('.') && self.values.len() < MOST_SETTINGS => value.to_owned(),
            None => return Err(unrecognized(&name)),
            Some((.., Kind::ReadOnly)) if self.get(&name)? == value => return Ok(()),
            Some((.., Kind::ReadOnly)) => {
                return Err(Error::new(
                    code::CANT_CHANGE_RUNTIME_PARAM,
                    format!("parameter \"{name}\" cannot be changed"),
                ));
            }
            Some((_, default, Kind::Only(spellings))) if is(default) || spellings.iter().any(is) => {
                (*default).to_owned()
            }
            Some((_, default, Kind::OneOf(others))) if is(default) || others.iter().any(is) => {
                value.to_ascii_lowercase()
            }
            Some((.., Kind::Only(_) | Kind::OneOf(_))) => {
                return Err(Error::unsupported(format_args!("{name} = {value}")));
            }
            Some((.., Kind::Boolean)) => on_or_off(boolean(&name, value)?),
            Some((.., Kind::Fraction)) => match value.trim().parse::<f64>() {
                Ok(fraction @ 0.0..=1.0) => fraction.to_string(),
                _ => {
                    let message =
                        format!("{value} is outside the valid range for parameter \"{name}\" (0 .. 1)");
                    return Err(Error::new(code::INVALID_PARAMETER_VALUE, message));
                }
            },
            Some((.., Kind::Text)) => value.to_owned(),
        };
        let mut timeout = || {
            quantity(&name, &mut value, MILLISECONDS)
                .map(|time| (time > 0).then(|| Duration::from_millis(time)))
        };
        match name.as_str() {
            "deadlock_timeout" => self.deadlock_timeout = timeout()?.unwrap_or_default(),
            "idle_session_timeout" => self.idle_session_timeout = timeout()?,
            "transaction_timeout" => self.transaction_timeout = timeout()?,
            "log_lock_waits" => self.logs_lock_waits = value == "on",
            "statement_timeout" => self.statement_timeout = timeout()?,
            "idle_in_transaction_session_timeout" => self.idle_timeout = timeout()?,
            "statement_time_limit" => self.statement_time_limit = timeout()?,
            "statement_priority" => {
                value.make_ascii_lowercase();
                self.priority = match value.as_str() {
                    "auto" => Priority::Auto,
                    "foreground" => Priority::Foreground,
                    "background" => Priority::Background,
                    _ => return Err(invalid(&name, &value)),
                }
            }
            "ledgerline.verify_rechecks" => self.verifies_rechecks = value == "on",
            "ledgerline.patient_reads" => self.has_patient_reads = value == "on",
            "ledgerline.lowering" => self.lowers = value == "on" && self.may_lower(),
            "session_replication_role" => {
                self.is_replica = value.eq_ignore_ascii_case("replica");
                self.lowers = self.get("ledgerline.lowering")? == "on" && self.may_lower();
            }
            "log_statement" => {
                value.make_ascii_lowercase();
                self.logged = match value.as_str() {
                    "none" => Logged::Nothing,
                    "ddl" => Logged::Definitions,
                    "mod" => Logged::Writes,
                    "all" => Logged::All,
                    _ => return Err(invalid(&name, &value)),
                };
                self.lowers = self.get("ledgerline.lowering")? == "on" && self.may_lower();
            }
            "ledgerline.trace" => self.traces = value == "on",
            "wal_sender_timeout" => _ = timeout()?,
            "lock_timeout" => self.lock_timeout = timeout()?,
            "log_min_duration_statement" => {
                self.slow_statement_time = match value.trim() {
                    "-1" => None,
                    _ => Some(Duration::from_millis(quantity(&name, &mut value, MILLISECONDS)?)),
                }
            }
            "statement_memory_limit" => {
                self.statement_memory_bytes = (quantity(&name, &mut value, KILOBYTES)? << 10) as usize
            }
            "temp_file_limit" => self.temporary_file_bytes = quantity(&name, &mut value, KILOBYTES)? << 10,
            "work_mem" | "maintenance_work_mem" => _ = quantity(&name, &mut value, KILOBYTES)?,
            "timezone" => {
                self.time_zone = calendar::time_zone(&value)?;
                value = match value.parse::<f64>() {
                    Ok(hours) => calendar::fixed_zone_name((hours * 3600.0) as i64),
                    Err(_) => self.time_zone.iana_name().map_or(value, Into::into),
                };
            }
            "intervalstyle" => self.styles.has_iso_intervals = value == "iso_8601",
            "bytea_output" => self.styles.has_escaped_bytes = value == "escape",
            "datestyle" => {
                self.styles.date_order = date_order(&value)?.unwrap_or(self.styles.date_order);
                value = format!("ISO, {}", ["MDY", "DMY", "YMD"][self.styles.date_order as usize]);
            }
            "default_transaction_read_only" => self.read_only = value == "on",
            "default_transaction_isolation" => {
                self.isolation = isolation_level(&value)?;
                value = self.isolation.into();
            }
            READ_COMMITTED => {
                value.make_ascii_lowercase();
                self.has_postgresql_read_committed = match value.as_str() {
                    "postgresql" => true,
                    "snapshot" => false,
                    _ => {
                        return Err(
                            invalid(&name, &value).with_hint("Available values: snapshot, postgresql.")
                        );
                    }
                };
            }
            "search_path" => {
                let user = self.current_user();
                let schemas = split_identifiers(&value, ',').into_iter();
                self.search_path =
                    schemas.map(|schema| if schema == "$user" { user.into() } else { schema }).collect();
            }
            _ => {}
        }
        self.values.insert(name, value);
        self.derive_key_for_plans()
    }

    fn derive_key_for_plans(&mut self) -> Result<()> {
        self.for_plans = format!(
            "{}\0{}\0{}\0{}\0{:?}\0{}",
            self.current_user(),
            self.has_postgresql_read_committed,
            self.get("row_security")?,
            self.get("timezone")?,
            self.styles,
            self.search_path.join("\0")
        )
        .into();
        Ok(())
    }
}

pub fn names_object(name: &str) -> bool {
    name.eq_ignore_ascii_case(TEXT_SEARCH)
}

/// Whether only a superuser may change this setting, or its default.
pub fn is_limit(name: &str) -> bool {
    [
        "log_lock_waits",
        "log_min_duration_statement",
        "log_statement",
        "session_replication_role",
        "statement_memory_limit",
        "statement_priority",
        "statement_time_limit",
        "temp_file_limit",
    ]
    .iter()
    .any(|limit| limit.eq_ignore_ascii_case(name))
}

pub(crate) fn not_allowed_to_set(name: &str) -> Error {
    Error::new(code::INSUFFICIENT_PRIVILEGE, format!("permission denied to set parameter \"{name}\""))
}

pub fn only_for_a_database() -> Error {
    let message = format!("parameter \"{READ_COMMITTED}\" can be set only for a whole database");
    Error::new(code::CANT_CHANGE_RUNTIME_PARAM, message).with_hint("Use ALTER DATABASE ... SET.")
}

fn definition(name: &str) -> Option<&'static (&'static str, &'static str, Kind)> {
    DEFINITIONS.iter().find(|definition| definition.0.eq_ignore_ascii_case(name))
}

/// The name as SHOW spells it.
pub fn proper_name(name: &str) -> &str {
    definition(name).map_or(name, |definition| definition.0)
}

/// A value as `pg_settings` has it: a number of `unit`, such as `ms` or `8kB`, if it can be read as one.
pub fn in_unit(value: &str, unit: &str) -> String {
    let units = if unit.ends_with('B') { KILOBYTES } else { MILLISECONDS };
    let read = |text: &str| quantity("", &mut text.to_owned(), units).ok();
    let one = if unit.starts_with(char::is_numeric) { read(unit) } else { read(&format!("1{unit}")) };
    match read(value).zip(one).filter(|_| value.ends_with(char::is_alphabetic)) {
        Some((amount, one)) => (amount / one).to_string(),
        None => value.to_owned(),
    }
}

/// What a setting is where nothing has set it, and whether it can be set at all.
pub fn built_in_value(name: &str) -> Option<(&'static str, bool)> {
    definition(name).map(|definition| (definition.1, !matches!(definition.2, Kind::ReadOnly)))
}

/// Reads a number with one of `units`, or in the last of them, and rewrites it in the largest that fits.
fn quantity(name: &str, text: &mut String, units: &[(&str, u64)]) -> Result<u64> {
    let (number, unit) = text.split_at(text.find(char::is_alphabetic).unwrap_or(text.len()));
    let scale = units.iter().find(|known| known.0 == unit.trim() || unit.is_empty() && known.1 == 1);
    let amount =
        scale.zip(number.trim().parse::<f64>().ok()).map(|(scale, number)| (number * scale.1 as f64).round());
    let amount = amount
        .filter(|amount| (0.0..=f64::from(i32::MAX)).contains(amount))
        .ok_or_else(|| invalid(name, text))? as u64;
    let fitting = units.iter().find(|unit| amount > 0 && amount.is_multiple_of(unit.1));
    *text = fitting.map_or("0".into(), |(unit, scale)| format!("{}{unit}", amount / scale));
    Ok(amount)
}

/// The order that a value of `DateStyle` names, if any. Dates are written only in the ISO style.
fn date_order(style: &str) -> Result<Option<DateOrder>> {
    let mut order = None;
    for word in split_identifiers(style, ',') {
        let named = match word.to_ascii_lowercase().as_str() {
            "iso" => continue,
            "mdy" | "us" | "noneuro" | "noneuropean" | "default" => DateOrder::MonthFirst,
            "dmy" | "euro" | "european" => DateOrder::DayFirst,
            "ymd" => DateOrder::YearFirst,
            "sql" | "postgres" | "german" => {
                return Err(Error::unsupported(format_args!("DateStyle = {style}")));
            }
            _ => return Err(invalid("DateStyle", style)),
        };
        if order.replace(named).is_some_and(|earlier| earlier != named) {
            return Err(invalid("DateStyle", style));
        }
    }
    Ok(order)
}

pub(crate) fn isolation_level(text: &str) -> Result<&'static str> {
    let levels = ["serializable", "repeatable read", "read committed", "read uncommitted"];
    levels
        .into_iter()
        .find(|level| level.eq_ignore_ascii_case(text))
        .ok_or_else(|| invalid("transaction_isolation", text))
}

pub(crate) fn boolean(name: &str, text: &str) -> Result<bool> {
    parse_boolean(text).ok_or_else(|| invalid(name, text))
}

pub(crate) fn on_or_off(truth: bool) -> String {
    if truth { "on" } else { "off" }.into()
}

fn invalid(name: &str, value: &str) -> Error {
    Error::new(code::INVALID_PARAMETER_VALUE, format!("invalid value for parameter \"{name}\": \"{value}\""))
}

/// One that PostgreSQL has is refused, and not unknown.
/// Whether it could be written as an identifier without quotes.
fn is_plain_word(word: &str) -> bool {
    let is_letter = |it: char| it.is_ascii_alphabetic() || it == '_' || !it.is_ascii();
    word.starts_with(is_letter) && word.chars().all(|it| is_letter(it) || it.is_ascii_digit() || it == '$')
}

fn unrecognized(name: &str) -> Error {
    if include_str!("missing_settings.txt").split_whitespace().any(|known| known.eq_ignore_ascii_case(name)) {
        return Error::unsupported(format_args!("the setting {name}"));
    }
    Error::new(code::UNDEFINED_OBJECT, format!("unrecognized configuration parameter \"{name}\""))
}

/// The value that a SET statement gives, as text.
pub fn written_value(set: &ast::VariableSetStmt) -> Result<String> {
    if let ("timezone", [ast::Node { node: Some(Syntax::TypeCast(cast)) }]) = (&*set.name, &set.args[..]) {
        // Only INTERVAL '2' HOUR takes a bare number for hours.
        let text = literal_text(required(&cast.arg)?)?;
        let has_fields = !required(&cast.type_name)?.typmods.is_empty();
        refuse([(has_fields && !text.contains(':'), "restricting the fields of an interval")])?;
        return text.parse::<types::Interval>()?.zone_name();
    }
    let quoted =
        |value: String| if set.name == "search_path" { types::quote_identifier(&value) } else { value };
    let values = set.args.iter().map(|value| literal_text(value).map(quoted));
    Ok(values.collect::<Result<Vec<_>>>()?.join(", "))
}
