//! Visits the nodes of queries, of expressions, and of the definitions that hold those.

use crate::{Syntax, ast};

type Visit<'a> = &'a mut dyn FnMut(&mut Syntax);

trait Walk {
    fn walk(&mut self, visit: Visit);
}

impl Walk for ast::Node {
    fn walk(&mut self, visit: Visit) {
        self.node.iter_mut().for_each(|syntax| walk(syntax, visit));
    }
}

impl<T: Walk> Walk for Box<T> {
    fn walk(&mut self, visit: Visit) {
        T::walk(self, visit);
    }
}

impl<T: Walk> Walk for Option<T> {
    fn walk(&mut self, visit: Visit) {
        self.iter_mut().for_each(|part| part.walk(visit));
    }
}

impl<T: Walk> Walk for Vec<T> {
    fn walk(&mut self, visit: Visit) {
        self.iter_mut().for_each(|part| part.walk(visit));
    }
}

macro_rules! parts {
    ($($kind:ident: $($field:ident),+;)+) => {
        $(impl Walk for ast::$kind {
            fn walk(&mut self, visit: Visit) {
                $(self.$field.walk(visit);)+
            }
        })+

        /// Parts come first. It does not look into a kind of node that is not listed here.
        pub fn walk(syntax: &mut Syntax, visit: Visit) {
            match syntax {
                $(Syntax::$kind(node) => node.walk(visit),)+
                _ => {}
            }
            visit(syntax);
        }
    };
}

parts! {
    AArrayExpr: elements;
    AExpr: lexpr, rexpr;
    AIndices: lidx, uidx;
    AIndirection: arg, indirection;
    BoolExpr: args;
    BooleanTest: arg;
    CaseExpr: arg, args, defresult;
    CaseWhen: expr, result;
    CoalesceExpr: args;
    CollateClause: arg;
    FuncCall: args, agg_order, agg_filter, over;
    GroupingFunc: args;
    List: items;
    MinMaxExpr: args;
    MultiAssignRef: source;
    NamedArgExpr: arg;
    NullTest: arg;
    RowExpr: args;
    SubLink: testexpr, subselect;
    TypeCast: arg;

    CommonTableExpr: ctequery;
    GroupingSet: content;
    IndexElem: expr;
    InferClause: index_elems, where_clause;
    JoinExpr: larg, rarg, quals;
    MergeWhenClause: condition, target_list, values;
    OnConflictClause: infer, target_list, where_clause;
    RangeFunction: functions, coldeflist;
    RangeSubselect: subquery;
    ResTarget: indirection, val;
    ReturningClause: exprs;
    SortBy: node;
    WindowDef: partition_clause, order_clause, start_offset, end_offset;
    WithClause: ctes;

    DeleteStmt: using_clause, where_clause, returning_clause, with_clause;
    InsertStmt: cols, select_stmt, on_conflict_clause, returning_clause, with_clause;
    MergeStmt: source_relation, join_condition, merge_when_clauses, returning_clause, with_clause;
    ReturnStmt: returnval;
    SelectStmt: distinct_clause, target_list, from_clause, where_clause, group_clause, having_clause, window_clause,
        values_lists, sort_clause, limit_offset, limit_count, with_clause, larg, rarg;
    UpdateStmt: target_list, where_clause, from_clause, returning_clause, with_clause;

    AlterDomainStmt: def;
    AlterPolicyStmt: qual, with_check;
    AlterTableCmd: def;
    AlterTableStmt: cmds;
    ColumnDef: raw_default, constraints;
    Constraint: raw_expr, exclusions, where_clause;
    CreateDomainStmt: constraints;
    CreateFunctionStmt: parameters, options, sql_body;
    AlterFunctionStmt: actions;
    CreatePolicyStmt: qual, with_check;
    CreateStmt: table_elts;
    CreateTableAsStmt: query;
    CreateTrigStmt: when_clause;
    DefElem: arg;
    FunctionParameter: defexpr;
    IndexStmt: index_params, where_clause;
    ViewStmt: query;
}
