//! Which rights a statement is meant to take away. One that is repeated finds none left, and must still wait for the
//! passes that its first try has broken. Every other loss shows in how the catalog changes.

use catalog::Oid;
use catalog::pass::Aim;
use parser::ast::{self, AlterTableType, ObjectType};
use parser::{Name, Syntax, unpack};

use crate::Editor;
use crate::routine::is_routine_kind;

impl Editor<'_> {
    /// To be asked before the statement runs. A name that cannot be found may have been anything's.
    pub(super) fn aim_of(&self, statement: &Syntax) -> Option<Aim> {
        let roles = |specs: &[ast::Node]| self.role_oids(specs).ok().map(FromIterator::from_iter);
        let of_roles = |roles| Aim { roles, objects: None, is_at_code: false };
        let of_relation = |relation: &Option<ast::RangeVar>| {
            let found = relation.as_ref().and_then(|it| self.find(Name::of(it)));
            Aim { roles: None, objects: found.map(|it| [it.oid()].into()), is_at_code: false }
        };
        let of_code = |objects| Aim { roles: None, objects, is_at_code: true };
        let of_routines = |name: &[ast::Node]| {
            let found = self.catalog.overloads(Name::from_nodes(name).ok()?, &self.context.search_path());
            (!found.is_empty()).then(|| of_code(Some(found.iter().map(|it| it.oid).collect())))
        };
        Some(match statement {
            Syntax::GrantStmt(grant) if !grant.is_grant => {
                // A table may have moved into a schema since its pass was written.
                let targets =
                    self.grant_targets(grant).ok().filter(|_| grant.objtype() != ObjectType::ObjectSchema);
                let objects = targets.map(|all| all.iter().map(|it| it.oid()).collect());
                Aim { roles: roles(&grant.grantees), objects, is_at_code: false }
            }
            Syntax::GrantRoleStmt(grant) if !grant.is_grant => of_roles(roles(&grant.grantee_roles)),
            Syntax::DropRoleStmt(drop) => of_roles(roles(&drop.roles)),
            Syntax::DropOwnedStmt(drop) => of_roles(roles(&drop.roles)),
            Syntax::ReassignOwnedStmt(reassign) => of_roles(roles(&reassign.roles)),
            Syntax::AlterRoleStmt(alter) if alter.options.iter().any(may_take_rights) => {
                let role: Option<Oid> = alter.role.as_ref().and_then(|it| self.role_oid(it).ok());
                of_roles(role.map(|it| [it].into()))
            }
            Syntax::AlterTableStmt(alter) if alter.cmds.iter().any(changes_access) => {
                of_relation(&alter.relation)
            }
            Syntax::AlterTableStmt(alter) if self.is_view(&alter.relation) => of_relation(&alter.relation),
            Syntax::CreatePolicyStmt(create) => of_relation(&create.table),
            Syntax::AlterPolicyStmt(alter) => of_relation(&alter.table),
            Syntax::AlterObjectSchemaStmt(alter) if is_in_passes(alter.object_type()) => {
                of_relation(&alter.relation)
            }
            Syntax::AlterOwnerStmt(alter) if is_in_passes(alter.object_type()) => {
                of_relation(&alter.relation)
            }
            Syntax::ViewStmt(view) if view.replace => of_code(Some(of_relation(&view.view).objects?)),
            Syntax::CreateFunctionStmt(create) if create.replace => of_routines(&create.funcname)?,
            Syntax::AlterFunctionStmt(alter) => of_routines(&alter.func.as_ref()?.objname)?,
            Syntax::DropStmt(drop) if drop.missing_ok && may_drop_code(drop) => of_code(None),
            // The column or the name that is gone may have been one by which a view or a routine lent a right.
            Syntax::AlterTableStmt(alter) if alter.cmds.iter().any(drops_if_there) => of_code(None),
            Syntax::RenameStmt(rename) if rename.missing_ok => of_code(None),
            _ => return None,
        })
    }

    fn is_view(&self, relation: &Option<ast::RangeVar>) -> bool {
        matches!(relation.as_ref().and_then(|it| self.find(Name::of(it))), Some(catalog::Object::View(_)))
    }
}

fn is_in_passes(kind: ObjectType) -> bool {
    use ObjectType::{
        ObjectDomain, ObjectSchema, ObjectSequence, ObjectTable, ObjectType as Type, ObjectView,
    };
    matches!(kind, ObjectTable | ObjectSchema | Type | ObjectDomain | ObjectView | ObjectSequence)
        || is_routine_kind(kind)
}

fn may_drop_code(drop: &ast::DropStmt) -> bool {
    let kind = drop.remove_type();
    matches!(
        kind,
        ObjectType::ObjectView
            | ObjectType::ObjectSequence
            | ObjectType::ObjectType
            | ObjectType::ObjectDomain
    ) || is_routine_kind(kind)
        || drop.behavior() == ast::DropBehavior::DropCascade
}

fn drops_if_there(command: &ast::Node) -> bool {
    unpack!(command, AlterTableCmd)
        .is_ok_and(|it| it.subtype() == AlterTableType::AtDropColumn && it.missing_ok)
}

fn may_take_rights(option: &ast::Node) -> bool {
    let attributes = ["superuser", "bypassrls", "inherit", "rolemembers"];
    unpack!(option, DefElem).is_ok_and(|it| attributes.contains(&it.defname.as_str()))
}

fn changes_access(command: &ast::Node) -> bool {
    use AlterTableType::{AtChangeOwner, AtEnableRowSecurity, AtForceRowSecurity};
    unpack!(command, AlterTableCmd)
        .is_ok_and(|it| matches!(it.subtype(), AtChangeOwner | AtEnableRowSecurity | AtForceRowSecurity))
}
