//! The functions that ask about the catalog or the session. `types` declares their signatures.

use catalog::{EVERYONE, Object, Oid, Privileges, TEMPORARY_SCHEMA};
use types::{Error, NO_MODIFIER, Result, Type, Value, code};

use super::built_in::{MISSING_TYPES, OPERATORS};
use super::classes::PG_CLASS;
use super::outline::Relation;
use super::{CatalogView, relation_oid};

impl CatalogView<'_> {
    /// A question about an oid that names nothing is answered with NULL.
    pub fn inquire(&self, function: &str, arguments: &[Value]) -> Result<Value> {
        let oid = || arguments[0].int() as Oid;
        let says_yes = arguments.last() == Some(&Value::Bool(true));
        Ok(match function {
            "version" => format!("PostgreSQL {}", self.context.show("server_version")?).into(),
            "current_database" => self.context.database_name.as_str().into(),
            "current_user" => self.context.settings().current_user().into(),
            "session_user" => self.context.settings().session_user().into(),
            // PostgreSQL would create it, which a query cannot do here.
            "current_schema" | "current_schemas"
                if self.catalog.temporary_schema.is_none()
                    && self
                        .context
                        .settings()
                        .search_path()
                        .first()
                        .is_some_and(|first| first == TEMPORARY_SCHEMA) =>
            {
                return Err(Error::unsupported("asking for a temporary schema that has no table yet"));
            }
            "current_schema" => self.searched_schemas().next().into(),
            // Shows an operator, or a test, what a bug in a statement costs.
            "ledgerline_force_panic" if self.context.is_superuser(&self.catalog) => {
                panic!("a superuser has asked for a panic")
            }
            "ledgerline_force_panic" => {
                return Err(Error::new(code::INSUFFICIENT_PRIVILEGE, "must be superuser to force a panic"));
            }
            "current_schemas" => self
                .implicit_schemas()
                .filter(|_| arguments[0].bool())
                .chain(self.searched_schemas())
                .collect(),
            "pg_my_temp_schema" => self.catalog.temporary_schema.unwrap_or(0).into(),
            "pg_is_other_temp_schema" => self.is_hidden(oid()).into(),
            "row_security_active" => {
                let (role, oid) = (self.context.role(), self.oid_of(Type::REGCLASS, &arguments[0])?);
                self.at_present(|catalog| matches!(catalog.get(oid), Some(Object::Table(it)) if catalog.policies_for(role, it).is_some())).into()
            }
            "pg_backend_pid" => self.context.process_id.into(),
            "inet_client_addr" => {
                self.context.activity.client.get().map(super::activity::address).transpose()?.into()
            }
            "inet_client_port" => {
                self.context.activity.client.get().map(|client| i32::from(client.port())).into()
            }
            "current_query" => self.context.activity.query().as_deref().into(),
            "pg_listening_channels" => {
                let channels = self.context.committed_channels.borrow();
                channels.iter().flat_map(|channels| channels.iter()).map(String::as_str).collect()
            }
            "current_setting" => match self.context.show(arguments[0].text()) {
                Err(_) if says_yes => Value::Null,
                shown => shown?.into(),
            },
            "set_config" => {
                self.context.check_effect()?;
                let nameless = || Error::new(code::NULL_VALUE_NOT_ALLOWED, "SET requires parameter name");
                let name = arguments[0].non_null().ok_or_else(nameless)?.text();
                self.context.check_may_set(name, &self.context.catalog())?;
                self.context.set(name, arguments[1].non_null().map(Value::text), says_yes)?;
                self.context.show(name)?.into()
            }
            "oidvectortypes" => {
                let name = |oid: &Value| self.describe_type(oid, &Value::Null).unwrap_or_default();
                Vec::from_iter(arguments[0].elements().iter().map(name)).join(", ").into()
            }
            "format_type" => self.describe_type(&arguments[0], &arguments[1]).into(),
            "pg_get_userbyid" => {
                self.role_name(oid()).unwrap_or_else(|| format!("unknown (OID={})", oid())).into()
            }
            "pg_get_expr" if says_yes => super::definitions::unenclosed(arguments[0].text()).into(),
            "pg_get_expr" => arguments[0].clone(),
            "pg_get_indexdef" => {
                self.describe_index(oid(), arguments.get(1).map_or(0, Value::int), says_yes).into()
            }
            "pg_get_constraintdef"
                if let Some((_, check)) = self.domain_checks().find(|it| it.1.oid == oid()) =>
            {
                self.domain_check_definition(check, says_yes).into()
            }
            "pg_get_constraintdef" => self
                .constraints()
                .find(|it| it.oid == oid())
                .map(|it| self.constraint_definition(it, says_yes))
                .into(),
            "pg_get_viewdef" => match self.relation(self.oid_of(Type::REGCLASS, &arguments[0])?) {
                Some(Relation::View(view)) => self.view_definition(view).into(),
                Some(Relation::Table(table)) => {
                    table.as_view().map(|view| self.view_definition(&view)).into()
                }
                _ => Value::Null,
            },
            "pg_get_partkeydef" => match self.relation(oid()) {
                Some(Relation::Table(table)) => self.partition_key_definition(table).into(),
                _ => Value::Null,
            },
            "pg_partition_ancestors" => self.partition_ancestors(oid()).into_iter().collect(),
            "pg_partition_root" => self.partition_ancestors(oid()).pop().into(),
            "pg_partition_tree" => Value::Array(self.partition_tree(oid()).into()),
            "pg_get_triggerdef" => self.trigger_definition(oid(), says_yes).into(),
            _ if function.starts_with("pg_get_function") || function == "pg_function_is_visible" => {
                self.inquire_about_routine(function, oid(), arguments.get(1))?
            }
            "pg_get_serial_sequence" => {
                self.serial_sequence(arguments[0].text(), arguments[1].text())?.into()
            }
            "pg_table_is_visible" => self
                .relation(oid())
                .map(Relation::identity)
                .map(|(_, schema, name)| self.is_visible(catalog::Among::Relations, schema, name))
                .into(),
            "pg_type_is_visible" if let Some((ty, _)) = self.domain(oid()) => {
                self.is_visible(catalog::Among::Types, ty.schema, &ty.name).into()
            }
            "pg_type_is_visible" if let Some(extension) = Type::from_oid(oid()).and_then(Type::extension) => {
                self.catalog.extension_prefix(Some(extension), &self.path).is_empty().into()
            }
            "pg_ts_config_is_visible" => self.is_search_object_visible(Type::REGCONFIG, oid()).into(),
            "pg_ts_dict_is_visible" => self.is_search_object_visible(Type::REGDICTIONARY, oid()).into(),
            "pg_type_is_visible" => {
                let identity = Type::from_oid(oid()).map(|ty| self.type_identity(ty.element_or_self()));
                let identity = identity
                    .or_else(|| super::names::listed_type(oid()).map(|_| self.type_identity_of(oid())));
                identity.map(|(schema, name)| self.is_visible(catalog::Among::Types, schema, &name)).into()
            }
            "obj_description" => {
                let class =
                    arguments.get(1).map(|table| relation_oid(&self.catalog, &[], table.text()).unwrap_or(0));
                self.comment(class, oid(), 0)
            }
            "col_description" => self.comment(Some(PG_CLASS), oid(), arguments[1].int()),
            "pg_get_publication_tables" | "pg_relation_is_publishable" | "pg_get_replica_identity_index" => {
                self.inquire_about_replication(function, &arguments[0])?
            }
            "pg_relation_is_updatable" => {
                const DELETE: i32 = 16;
                const INSERT_AND_UPDATE: i32 = 8 | 4;
                let columns = self.relation(oid()).and_then(|it| self.writable_columns(it));
                columns.map_or(0, |it| DELETE | if it.contains(&true) { INSERT_AND_UPDATE } else { 0 }).into()
            }
            "pg_column_is_updatable" => {
                let (relation, number) = (self.relation(oid()), arguments[1].int());
                let columns = relation.and_then(|it| self.writable_columns(it)).unwrap_or_default();
                let place = if matches!(relation, Some(Relation::Table(_))) { number.min(1) } else { number };
                (place > 0 && columns.get(place as usize - 1) == Some(&true)).into()
            }
            _ if function.ends_with("_has_property") => self.has_property(function, arguments).into(),
            "pg_describe_object" | "pg_identify_object" => {
                match (self.identify(oid(), arguments[1].int() as Oid, arguments[2].int())?, function) {
                    (found, "pg_describe_object") => found.map(|it| it.description).into(),
                    (Some(it), _) => Value::from_iter([Some(it.kind), it.schema, it.name, Some(it.identity)]),
                    (None, _) => vec![Value::Null; 4].into(),
                }
            }
            "pg_collation_is_visible" => self.collation_by_oid(oid()).map(|it| self.is_on_path(it.0)).into(),
            "pg_operator_is_visible" => OPERATORS
                .get(oid())
                .and_then(|it| self.home_of(it))
                .map(|schema| self.is_on_path(schema))
                .into(),
            "pg_opclass_is_visible" | "pg_opfamily_is_visible" => {
                let own = |it: &catalog::OperatorClass| {
                    if function == "pg_opclass_is_visible" { it.oid } else { it.family.0 }
                };
                self.catalog
                    .operator_classes()
                    .find(|it| own(it.0) == oid())
                    .map(|it| self.is_on_path(it.1))
                    .into()
            }
            "pg_get_ruledef" => self.rule_definition(oid()).into(),
            "acldefault" => self.default_access(arguments[0].text(), arguments[1].int() as Oid),
            _ if function.starts_with("has_") || function == "pg_has_role" => {
                self.has_privilege(function, arguments)?.into()
            }
            _ => match function.strip_prefix("to_").and_then(Type::from_name) {
                // Unlike in a cast, digits are a name here.
                Some(_) if arguments[0].text().parse::<Oid>().is_ok() => Value::Null,
                Some(kind) => match self.object_oid(kind, arguments[0].text()) {
                    Err(error)
                        if [code::INVALID_NAME, code::SYNTAX_ERROR, code::INSUFFICIENT_PRIVILEGE]
                            .contains(&error.code.as_str()) =>
                    {
                        return Err(error);
                    }
                    // A type that we know only by name cannot be used.
                    found => found
                        .ok()
                        .filter(|&oid| kind != Type::REGTYPE || MISSING_TYPES.get(oid).is_none())
                        .into(),
                },
                None => return Err(Error::unsupported(format_args!("{function}()"))),
            },
        })
    }

    fn searched_schemas(&self) -> impl Iterator<Item = &str> {
        self.path.iter().filter_map(|name| match name.as_str() {
            TEMPORARY_SCHEMA => self.catalog.temporary_schema.map(|oid| self.schema_name(oid)),
            name => self.schemas().map(|schema| schema.1).find(|schema| *schema == name),
        })
    }

    /// Those that are searched first if the path does not name them.
    fn implicit_schemas(&self) -> impl Iterator<Item = &str> {
        let temporary = self.catalog.temporary_schema.map(|oid| self.schema_name(oid));
        let candidates = temporary.into_iter().chain(["pg_catalog"]);
        candidates.filter(|name| self.searched_schemas().all(|searched| searched != *name))
    }

    pub(super) fn oid_of(&self, kind: Type, name_or_oid: &Value) -> Result<Oid> {
        if let Value::Int(oid) = name_or_oid {
            Ok(*oid as Oid)
        } else {
            self.object_oid(kind, name_or_oid.text())
        }
    }

    fn describe_type(&self, oid: &Value, modifier: &Value) -> Option<String> {
        let modifier = modifier.non_null().map(|modifier| modifier.int() as i32);
        Some(match (oid.non_null()?.int() as Oid, modifier) {
            (0, _) => "-".into(),
            (oid, _) if Type::from_oid(oid).is_none() => {
                self.object_name(Type::REGTYPE, oid).unwrap_or("???".into())
            }
            // Said to have no length, it must not be read back as `character(1)`.
            (oid, Some(NO_MODIFIER)) => Type::from_oid(oid).map_or("???".into(), |ty| self.name_for_cast(ty)),
            (oid, _) => Type::from_oid(oid)
                .map_or("???".into(), |ty| self.format_type(ty, modifier.unwrap_or(NO_MODIFIER))),
        })
    }

    /// The whole index if `column` is zero.
    fn describe_index(&self, oid: Oid, column: i64, pretty: bool) -> Option<String> {
        let (table, index) = self.indexes().find(|(_, index)| index.oid == oid)?;
        let included =
            index.included.iter().map(|&place| types::quote_identifier(&table.columns[place].name));
        let declared = index.as_declared();
        let mut columns = declared.keys.iter().map(|key| self.key_definition(table, key)).chain(included);
        Some(match column {
            0 => self.index_definition(table, index, pretty),
            _ => columns.nth((column - 1) as usize).unwrap_or_default(),
        })
    }

    /// A view's only rule has the oid of the view.
    fn rule_definition(&self, oid: Oid) -> Option<String> {
        let view = match self.catalog.get(oid)? {
            Object::View(view) => (**view).clone(),
            Object::Table(table) => table.as_view()?,
            _ => return None,
        };
        let (name, query) = (self.full_name(view.schema, &view.name), self.view_definition(&view));
        Some(format!("CREATE RULE \"_RETURN\" AS\n    ON SELECT TO {name} DO INSTEAD {query}"))
    }

    fn serial_sequence(&self, table: &str, column: &str) -> Result<Option<String>> {
        let Some(Object::Table(table)) = self.catalog.get(self.relation_named(table)?) else {
            return Ok(None);
        };
        let owner = Some((table.oid, table.place_of(column)?));
        Ok(self
            .catalog
            .sequences()
            .find(|it| it.owned_by == owner)
            .map(|it| self.full_name(it.schema, &it.name)))
    }

    fn comment(&self, class: Option<Oid>, oid: Oid, column: i64) -> Value {
        let is_wanted = |it: &(Oid, Oid, i16, &str)| {
            class.is_none_or(|class| class == it.0) && it.1 == oid && column == i64::from(it.2)
        };
        self.comments().into_iter().find(is_wanted).map(|comment| comment.3).into()
    }

    fn default_access(&self, kind: &str, owner: Oid) -> Value {
        let held = match kind {
            "r" => Privileges::ON_TABLES,
            "s" => Privileges::ON_SEQUENCES,
            "n" => Privileges::ON_SCHEMAS,
            "d" | "f" | "T" | "l" => {
                let items = match kind {
                    "d" => [(EVERYONE, Privileges::OPEN_DATABASE), (owner, Privileges::ON_DATABASES)],
                    "f" => [(EVERYONE, Privileges::EXECUTE), (owner, Privileges::EXECUTE)],
                    _ => [(EVERYONE, Privileges::USAGE), (owner, Privileges::USAGE)],
                };
                return items.into_iter().map(|(role, held)| self.access_item(role, held, owner)).collect();
            }
            _ => return Vec::<Value>::new().into(),
        };
        Value::from_iter([self.access_item(owner, held, owner)])
    }
}
