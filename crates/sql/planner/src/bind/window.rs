//! Window functions and their frames.

use parser::{Syntax, ast, refuse, required, unpack};
use types::{Coercion, Error, Function, Kind, NO_MODIFIER, Result, Type, code};

use super::Binder;
use super::query::sort_key;
use super::scope::Allows;
use crate::plan::expression::{Comparison, Expr, Op};
use crate::plan::{Frame, FrameEdge, FrameUnit, Node, Plan, SortKey, Window, WindowFunction};

/// The bits of `WindowDef::frame_options`. Each for the start has its twin for the end one bit up.
mod option {
    pub const NOT_DEFAULT: i32 = 0x1;
    pub const ROWS: i32 = 0x4;
    pub const GROUPS: i32 = 0x8;
    pub const START_CURRENT_ROW: i32 = 0x200;
    pub const START_OFFSET_PRECEDING: i32 = 0x800;
    pub const EXCLUDE_CURRENT_ROW: i32 = 0x8000;
    pub const EXCLUDE_GROUP: i32 = 0x10000;
    pub const EXCLUDE_TIES: i32 = 0x20000;
}

/// A window whose keys have no slots yet, since they are computed after any grouping.
pub struct PendingWindow {
    pub window: Window,
    /// The partition's keys, then the order's.
    pub keys: Vec<Expr>,
    /// Only if an offset of its frame may be volatile. The functions over one window share those.
    identity: Option<Identity>,
}

#[derive(PartialEq)]
enum Identity {
    Name(String),
    Text(String),
}

impl PendingWindow {
    pub fn expressions(&mut self) -> impl Iterator<Item = &mut Expr> {
        let Window { arguments, filter, frame, .. } = &mut self.window;
        let offsets = [&mut frame.start, &mut frame.end].into_iter().filter_map(|edge| match edge {
            FrameEdge::Offset { offset, .. } => Some(offset),
            _ => None,
        });
        self.keys.iter_mut().chain(arguments).chain(filter).chain(offsets)
    }
}

impl Binder<'_> {
    pub(super) fn window_call(&mut self, name: &str, call: &ast::FuncCall) -> Result<Expr> {
        let level = self.level();
        if level.allows < Allows::Everything {
            return Err(Error::new(
                code::WINDOWING_ERROR,
                format!("window functions are not allowed in {}", level.clause),
            ));
        }
        refuse([(
            call.agg_distinct || !call.agg_order.is_empty(),
            "DISTINCT or ORDER BY in a window function",
        )])?;
        let over = required(&call.over)?;
        let definition = self.window_definition(over)?;
        self.within_clause("a window", Allows::Aggregates, |binder| {
            let arguments = binder.expressions(&call.args)?;
            let (mut function, arguments, ty) = binder.window_function(name, arguments)?;
            if let (WindowFunction::Aggregate(extreme), "min" | "max") = (&mut function, name) {
                let collation = binder.ordering_of(&arguments)?;
                *extreme = binder.extreme_of(Function::clone(extreme), &arguments, collation).into();
            }
            let filter = binder.condition("FILTER", &call.agg_filter)?;
            let filter = (!filter.is_empty()).then(|| Expr::test(Op::And, filter));
            refuse([(filter.is_some() && !matches!(function, WindowFunction::Aggregate(_)), "FILTER here")])?;
            let keys = binder.expressions(&definition.partition_clause)?;
            let mut keys = Vec::from_iter(keys.into_iter().map(|key| binder.unmarked(key)));
            let (partition, mut order) = ((0..keys.len()).collect(), Vec::new());
            for item in &definition.order_clause {
                let item = unpack!(item, SortBy)?;
                order.push(sort_key(item, keys.len())?);
                let key = binder.operand(&item.node)?;
                keys.push(binder.sort_key_in_window(key)?);
            }
            let frame = binder.frame(&definition, &order, &keys)?;
            let identity = binder.identify_window(&definition, &frame);
            let frame = identity.as_ref().and_then(|it| binder.frame_of(it)).unwrap_or(frame);
            let slot = binder.new_slot(name);
            binder.derive_slot(slot, &arguments)?;
            if let ("first_value" | "last_value" | "nth_value", _) | ("lag" | "lead", 1 | 2) =
                (name, call.args.len())
            {
                binder.slots[slot].domain = binder.domain_of(&arguments[0]);
            }
            let window = Window {
                partition,
                order,
                frame,
                function,
                arguments,
                filter,
                slot,
                may_be_read_in_part: false,
            };
            binder.level().windows.push(PendingWindow { window, keys, identity });
            Ok(Expr::slot(slot, ty))
        })
    }

    /// Which window this is, if an offset may be volatile. One without a name is the first that is written like it.
    fn identify_window(&mut self, definition: &ast::WindowDef, frame: &Frame) -> Option<Identity> {
        // A subquery that runs once does not count as volatile, whatever it calls.
        let may_vary = |edge: &FrameEdge| match edge {
            FrameEdge::Offset { offset, .. } => offset.is_volatile() || offset.has_subquery(),
            _ => false,
        };
        if !may_vary(&frame.start) && !may_vary(&frame.end) {
            return None;
        }
        if !definition.name.is_empty() {
            return Some(Identity::Name(definition.name.clone()));
        }
        self.needs_literals = true;
        let text = text_of(definition)?;
        let named =
            governor::paced(&self.level().named_windows).find(|it| text_of(it).as_ref() == Some(&text));
        Some(named.map_or(Identity::Text(text), |it| Identity::Name(it.name.clone())))
    }

    /// The frame that an earlier function has over this window.
    fn frame_of(&mut self, identity: &Identity) -> Option<Frame> {
        let earlier =
            governor::paced(&self.level().windows).find(|it| it.identity.as_ref() == Some(identity));
        earlier.map(|it| it.window.frame.clone())
    }

    /// Fills in what a definition takes from the WINDOW clause.
    fn window_definition(&mut self, written: &ast::WindowDef) -> Result<ast::WindowDef> {
        let named = |binder: &mut Self, name: &str| {
            governor::work(binder.level().named_windows.len());
            let found = binder.level().named_windows.iter().find(|window| window.name == name).cloned();
            found.ok_or_else(|| {
                Error::new(code::UNDEFINED_OBJECT, format!("window \"{name}\" does not exist"))
            })
        };
        if !written.name.is_empty() {
            return named(self, &written.name);
        }
        self.extend_window(written)
    }

    /// Adds a window of the WINDOW clause.
    pub(super) fn define_window(&mut self, written: &ast::WindowDef) -> Result<()> {
        governor::work(self.level().named_windows.len());
        if self.level().named_windows.iter().any(|known| known.name == written.name) {
            let message = format!("window \"{}\" is already defined", written.name);
            return Err(Error::new(code::WINDOWING_ERROR, message));
        }
        let definition = self.extend_window(written)?;
        self.level().named_windows.push(definition);
        Ok(())
    }

    fn extend_window(&mut self, written: &ast::WindowDef) -> Result<ast::WindowDef> {
        let mut definition = written.clone();
        if !written.refname.is_empty() {
            let base = self
                .window_definition(&ast::WindowDef { name: written.refname.clone(), ..Default::default() })?;
            let overrides_order = !written.order_clause.is_empty() && !base.order_clause.is_empty();
            if !written.partition_clause.is_empty()
                || overrides_order
                || base.frame_options & option::NOT_DEFAULT != 0
            {
                return Err(Error::new(
                    code::WINDOWING_ERROR,
                    format!("cannot override window \"{}\"", base.name),
                ));
            }
            definition.partition_clause = base.partition_clause;
            definition.order_clause.extend(base.order_clause);
        }
        Ok(definition)
    }

    fn window_function(
        &mut self,
        name: &str,
        mut arguments: Vec<Expr>,
    ) -> Result<(WindowFunction, Vec<Expr>, Type)> {
        use WindowFunction::*;
        let (function, result) = match (name, arguments.len()) {
            ("row_number", 0) => (RowNumber, Some(Type::INT8)),
            ("rank", 0) => (Rank, Some(Type::INT8)),
            ("dense_rank", 0) => (DenseRank, Some(Type::INT8)),
            ("percent_rank", 0) => (PercentRank, Some(Type::FLOAT8)),
            ("cume_dist", 0) => (CumulativeDistribution, Some(Type::FLOAT8)),
            ("ntile", 1) => (Ntile, Some(Type::INT4)),
            ("lag", 1..=3) => (Lag, None),
            ("lead", 1..=3) => (Lead, None),
            ("first_value", 1) => (FirstValue, None),
            ("last_value", 1) => (LastValue, None),
            ("nth_value", 2) => (NthValue, None),
            _ => {
                let function = Function::resolve(name, &super::operator::types_of(&arguments))?;
                if function.kind != Kind::Aggregate {
                    let message = format!(
                        "OVER specified, but {name} is not a window function nor an aggregate function"
                    );
                    return Err(Error::new(code::WRONG_OBJECT_TYPE, message));
                }
                let call = self.apply(function.clone(), arguments)?;
                return Ok((Aggregate(function.into()), call.arguments, call.ty));
            }
        };
        if let Some(count) = arguments.get_mut(usize::from(result.is_none())) {
            *count = self.coerce(count.clone(), Type::INT4)?;
        }
        let ty = match result {
            Some(ty) => ty,
            None => self.unify(name, arguments.iter_mut().step_by(2).collect())?,
        };
        Ok((function, arguments, ty))
    }

    fn frame(&mut self, definition: &ast::WindowDef, order: &[SortKey], keys: &[Expr]) -> Result<Frame> {
        let options = definition.frame_options;
        let unit = match () {
            () if options & option::ROWS != 0 => FrameUnit::Rows,
            () if options & option::GROUPS != 0 => FrameUnit::Groups,
            () => FrameUnit::Range,
        };
        if matches!(unit, FrameUnit::Groups) && order.is_empty() {
            return Err(Error::new(code::WINDOWING_ERROR, "GROUPS mode requires an ORDER BY clause"));
        }
        let mut edge = |options: i32, offset: &Option<Box<ast::Node>>, is_end: bool| {
            let Some(offset) = offset else {
                return Ok(if options & option::START_CURRENT_ROW != 0 {
                    FrameEdge::Current
                } else {
                    FrameEdge::Unbounded
                });
            };
            let (offset, preceding) =
                (self.scalar("a frame", offset)?, options & option::START_OFFSET_PRECEDING != 0);
            let level = self.level();
            if offset.reads(|slot| slot >= level.first_slot && Some(slot) != level.run) {
                return Err(Error::new(
                    code::INVALID_COLUMN_REFERENCE,
                    "a frame's offset must not contain variables",
                ));
            }
            let offset = self.computed_once(offset);
            let offset = match (unit, order) {
                (FrameUnit::Range, [key]) => self.range_edge(
                    keys[key.slot].clone(),
                    offset,
                    preceding != key.descending,
                    is_end != key.descending,
                )?,
                (FrameUnit::Range, _) => {
                    let message =
                        "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column";
                    return Err(Error::new(code::WINDOWING_ERROR, message));
                }
                _ => self.coerce_argument(offset, Type::INT8, "ROWS")?,
            };
            Ok(FrameEdge::Offset { offset, preceding })
        };
        Ok(Frame {
            unit,
            start: edge(options, &definition.start_offset, false)?,
            end: edge(options >> 1, &definition.end_offset, true)?,
            excludes_own_row: options & (option::EXCLUDE_CURRENT_ROW | option::EXCLUDE_GROUP) != 0,
            excludes_peers: options & (option::EXCLUDE_TIES | option::EXCLUDE_GROUP) != 0,
        })
    }

    /// A record of the row's key and the key at the edge, as one type. `is_upper` if the frame has the keys below that.
    fn range_edge(&mut self, key: Expr, offset: Expr, subtract: bool, is_upper: bool) -> Result<Expr> {
        let (key_type, offset_type) = match key.ty {
            Type::INT2 | Type::INT4 if matches!(offset.ty, Type::INT2 | Type::INT4) => {
                (Type::INT8, Type::INT8)
            }
            // The edge may be beyond all integers.
            ty if ty.is_integer() => (Type::NUMERIC, Type::INT8),
            ty if ty.is_float() => (Type::FLOAT8, Type::FLOAT8),
            Type::NUMERIC => (Type::NUMERIC, Type::NUMERIC),
            // As an interval, a time does not wrap around at midnight.
            Type::TIME | Type::INTERVAL => (Type::INTERVAL, Type::INTERVAL),
            ty @ (Type::DATE | Type::TIMESTAMP | Type::TIMESTAMPTZ) => (ty, Type::INTERVAL),
            ty => return Err(Error::unsupported(format_args!("RANGE with an offset for type {ty}"))),
        };
        let given = offset.ty;
        let mut offset =
            self.try_coerce(offset, offset_type, NO_MODIFIER, Coercion::Implicit)?.ok_or_else(|| {
                Error::unsupported(format_args!("RANGE with an offset of type {given} for type {}", key.ty))
            })?;
        if key.ty == Type::TIME {
            // The days and months of the offset do not count.
            let days =
                self.function("date_trunc", vec![Expr::constant("day", Type::TEXT), offset.clone()])?;
            offset = self.operator("-", vec![offset, days])?;
        }
        let key = self.coerce(key, key_type)?;
        let mut edge = self.operator(if subtract { "-" } else { "+" }, vec![key.clone(), offset.clone()])?;
        if matches!(offset_type, Type::FLOAT8 | Type::NUMERIC) {
            // Where two infinities cancel out, the edge keeps no number out of the frame.
            let infinity = |is_positive: bool| {
                let text = if is_positive { "Infinity" } else { "-Infinity" };
                types::parse_text(key_type, text, self.context).map(|value| Expr::constant(value, key_type))
            };
            let is = |value, other| Expr::test(Op::Compare(Comparison::Equal), vec![value, other]);
            let cancel =
                Expr::test(Op::And, vec![is(key.clone(), infinity(subtract)?), is(offset, infinity(true)?)]);
            edge = Expr::new(Op::Case, vec![cancel, infinity(is_upper)?, edge], key_type);
        }
        let mut pair = vec![key, edge];
        self.unify("RANGE", pair.iter_mut().collect())?;
        Ok(super::expression::record(pair))
    }

    pub(super) fn plan_windows(&mut self, mut plan: Plan, windows: Vec<PendingWindow>) -> Result<Plan> {
        let mut projected = Vec::new();
        let mut sorted_by = Vec::new();
        for (mut keys, mut windows) in gather(windows) {
            let known = projected.len();
            let slots =
                keys.iter_mut().map(|key| self.key_slot(key, &mut projected)).collect::<Result<Vec<_>>>()?;
            plan = plan.project(projected[known..].to_vec());
            for window in &mut windows {
                window.partition.iter_mut().for_each(|place| *place = slots[*place]);
                window.order.iter_mut().for_each(|key| key.slot = slots[key.slot]);
            }
            let partition = windows[0].partition.iter().copied().map(SortKey::ascending);
            let keys: Vec<_> = partition.chain(windows[0].order.iter().copied()).collect();
            if !sorted_by.starts_with(&keys) {
                sorted_by.clone_from(&keys);
                plan = plan.then(Node::Sort { keys, keep: None, is_presorted: false });
            }
            windows.sort_by_key(Window::is_aggregate);
            plan = plan.then(Node::Window(windows));
        }
        Ok(plan)
    }
}

/// A text that is the same for windows that are written alike, whatever their names.
fn text_of(definition: &ast::WindowDef) -> Option<String> {
    let call = ast::FuncCall {
        funcname: vec![parser::node(Syntax::String(ast::String { sval: "rank".into() }))],
        funcformat: ast::CoercionForm::CoerceExplicitCall.into(),
        over: Some(Box::new(ast::WindowDef { name: String::new(), ..definition.clone() })),
        ..Default::default()
    };
    parser::expression_text(&parser::node(Syntax::FuncCall(Box::new(call)))).ok()
}

/// The keys and the functions of each operator. Those of one window share it if the order of their work could show.
fn gather(windows: Vec<PendingWindow>) -> Vec<(Vec<Expr>, Vec<Window>)> {
    let take_turns = windows.iter().any(|it| it.window.is_volatile());
    let mut operators: Vec<(Vec<Expr>, Vec<Window>)> = Vec::new();
    for PendingWindow { window, keys, .. } in windows {
        let is_same = |other: &Window| {
            (&other.partition, &other.order, &other.frame)
                == (&window.partition, &window.order, &window.frame)
        };
        let known = if take_turns { &operators[..] } else { &[] };
        let place = governor::paced(known).position(|it| it.0 == keys && is_same(&it.1[0]));
        match place {
            Some(place) => operators[place].1.push(window),
            None => operators.push((keys, vec![window])),
        }
    }
    operators
}
