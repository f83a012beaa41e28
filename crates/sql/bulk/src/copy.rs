//! COPY between a table and the client.

mod encoding;
mod format;
mod input;

use catalog::{Generated, Privileges, Table};
use context::client::Client;
use context::failure::Outcome;
use context::survey::Work;
use context::{Context, pace, table_locks};
use executor::{Execution, complete_row};
use parser::{ast, refuse, required, strings};
use planner::bind::{self, Binder, check_distinct};
use planner::expression::Expr;

use planner::plan::{Plan, Program};
use transaction::{Isolation, Transaction};
use types::{Error, Value};

use self::format::{Decoder, Format};
pub use self::input::Input;
use crate::load::{BATCH_ROWS, Load, Writing};

/// Returns how many rows were copied. The caller begins and ends the statement, and can run it again only if its `input` says so.
pub async fn run(
    context: &Context,
    transaction: &Transaction,
    copy: &ast::CopyStmt,
    client: &mut dyn Client,
    input: &mut Input,
) -> Outcome<u64> {
    refuse([
        (!copy.filename.is_empty(), "COPY with a file or program on the server"),
        (copy.where_clause.is_some(), "COPY with WHERE"),
    ])?;
    let mut format = Format::new(&copy.options, copy.is_from)?;
    if copy.is_from {
        transaction.expect_writes();
        return copy_in(context, transaction, copy, &mut format, client, input).await;
    }
    let mut table = 0;
    let (program, names): (_, Vec<Value>) = match &copy.query {
        Some(query) => {
            let program = bind::compile(required(&query.node)?, &[], context)?;
            refuse([(
                program.writes || !program.parameters.is_empty(),
                "COPY of a query that writes or has parameters",
            )])?;
            let names = program
                .columns
                .iter()
                .flat_map(|columns| columns.iter())
                .map(|column| column.name.as_str().into())
                .collect();
            (program, names)
        }
        None => {
            let catalog = context.catalog();
            let binder = Binder::new(context, &catalog);
            let layout = binder.table_for(Privileges::SELECT, required(&copy.relation)?)?;
            table = layout.table.oid;
            let (places, columns) = (places(&layout.table, copy)?, &layout.table.columns);
            let program = binder.copy_out(&layout, &places)?;
            (program, places.iter().map(|&place| columns[place].name.as_str().into()).collect())
        }
    };
    format.set_columns(&Vec::from_iter(names.iter().map(Value::text)))?;
    let _shown = context.show_progress(table, Work::CopyTo);
    program.columns.as_deref().unwrap_or_default().iter().try_for_each(|it| it.require_usual_bounds())?;
    copy_out(context, transaction, &program, names, &format, client).await
}

/// Takes the table lock that goes with COPY FROM. Unlike the copying, it can be run again.
pub async fn lock_table(context: &Context, transaction: &Transaction, copy: &ast::CopyStmt) -> Outcome<()> {
    let table = Binder::new(context, &context.catalog())
        .table_for(Privileges::INSERT, required(&copy.relation)?)?
        .table
        .oid;
    if !table_locks::is_due(context, table) {
        return Ok(());
    }
    table_locks::lock_for_writing(context, transaction, table).await
}

fn places(table: &Table, copy: &ast::CopyStmt) -> types::Result<Vec<usize>> {
    let is_stored = |place: &usize| table.columns[*place].generated != Generated::Stored;
    if copy.attlist.is_empty() {
        return Ok(table.visible().map(|(place, _)| place).filter(is_stored).collect());
    }
    let places = strings(&copy.attlist)?
        .into_iter()
        .map(|name| table.place_of(name))
        .collect::<Result<Vec<_>, _>>()?;
    if !places.iter().all(is_stored) {
        return Err(Error::new(
            types::code::INVALID_COLUMN_REFERENCE,
            "generated columns cannot be used in COPY",
        ));
    }
    check_distinct(table, &places).map(|()| places)
}

async fn copy_out(
    context: &Context,
    transaction: &Transaction,
    program: &Program,
    names: Vec<Value>,
    format: &Format,
    client: &mut dyn Client,
) -> Outcome<u64> {
    let types: Vec<_> = program.outputs.iter().map(|output| output.ty).collect();
    let execution = Execution::new(context, transaction, program, &[]);
    let (mut cursor, mut row, mut line, mut count) = (execution.start(), Vec::new(), Vec::new(), 0);
    client.begin_copy_out(types.len(), format.is_binary());
    let send = |client: &mut dyn Client, line: &mut Vec<u8>| {
        if !line.is_empty() {
            client.write_copy_data(line);
        }
        line.clear();
    };
    format.write_header(&names, context, &mut line)?;
    if !format.is_binary() {
        send(client, &mut line);
    }
    while cursor.next().await? {
        execution.output(&mut row).await?;
        format.write_row(&row, &types, context, &mut line)?;
        context.count_progress(1, line.len());
        send(client, &mut line);
        count += 1;
        if client.is_full() {
            context.await_client(client.flush()).await?;
            context.rights.note_news();
        }
    }
    format.write_trailer(&mut line);
    send(client, &mut line);
    client.end_copy_out();
    Ok(count)
}

/// PostgreSQL stores the rows of a `COPY` once it has so many, or their lines have so many bytes.
const HELD_ROWS: usize = 1000;
const HELD_BYTES: usize = 65_535;

async fn copy_in(
    context: &Context,
    transaction: &Transaction,
    copy: &ast::CopyStmt,
    format: &mut Format,
    client: &mut dyn Client,
    input: &mut Input,
) -> Outcome<u64> {
    let catalog = context.catalog();
    let binder = Binder::new(context, &catalog);
    let layout = binder.table_for(Privileges::INSERT, required(&copy.relation)?)?;
    let (table, places) = (&layout.table, places(&layout.table, copy)?);
    binder.require_for_copy_in(table, &places)?;
    context.check_may_write_in(table.schema, "COPY FROM")?;
    context.activity.relations.note_writer(table.oid);
    format.set_columns(&Vec::from_iter(places.iter().map(|&place| table.columns[place].name.as_str())))?;
    let default = |(place, column)| {
        if places.contains(&place) {
            Ok(Expr::null(types::Type::UNKNOWN))
        } else {
            binder.default_value(table, column)
        }
    };
    let mut defaults = Program::internal(
        Plan::default(),
        table.columns.iter().enumerate().map(default).collect::<Result<_, _>>()?,
        0,
    );
    // The rows that routines must be shown go the way of an INSERT, and not that of a load.
    let mut leaves = layout.family.iter().flat_map(|family| &family.leaves);
    let is_watched = !table.triggers.is_empty()
        || leaves.any(|it| !it.layout.table.triggers.is_empty())
        || binder.calls_volatile();
    // A row may refer to a later one.
    let writes_in_batches = !is_watched
        && table
            .foreign_keys
            .iter()
            .all(|key| key.parent != table.oid && !table.ancestors.contains(&key.parent))
        && layout
            .family
            .iter()
            .flat_map(|it| &it.leaves)
            .all(|it| !it.layout.is_referenced || it.layout.table.foreign_keys.is_empty());
    if is_watched {
        defaults.writes = true;
        defaults.nesting.is_interleaved = true;
    }
    // A stable routine may have a volatile one look at the rows so far, and needs a past in which it does not see them.
    let leaves = layout.family.iter().flat_map(|family| &family.leaves);
    let mut triggers = table.triggers.iter().chain(leaves.flat_map(|it| &it.layout.table.triggers));
    let precedes_rows = |it: &catalog::Trigger| {
        it.for_each_row && it.timing == catalog::Timing::Before && it.events.contains(&catalog::Event::Insert)
    };
    // What a default's routine sees of the table then grows by whole buffers.
    let holds_rows = !binder.calls_volatile()
        && binder.may_reach_volatile()
        && binder.may_reach_table(table)
        && !triggers.clone().any(precedes_rows);
    if triggers.any(|trigger| catalog.routine(trigger.function).is_some_and(|it| !it.is_volatile()))
        || binder.may_reach_volatile()
            && (is_watched || layout.family.is_some() || binder.may_reach_table(table))
    {
        (defaults.nesting.is_interleaved, defaults.nesting.calls_stable) = (true, true);
    }
    let is_interleaved = defaults.nesting.is_interleaved;
    let mut defaults = Execution::new(context, transaction, &defaults, &[]);
    defaults.can_start_again = false;
    let operation = defaults.begin_operation(&layout, catalog::Event::Insert, Vec::new).await?;
    let mut load = Load::new(&defaults, layout.clone(), Writing::InBatches);
    let mut memory = defaults.reservation();
    let mut decoder =
        Decoder::new(format, &table.name, places.iter().map(|&place| &table.columns[place]).collect());
    let (mut fields, mut count) = (Vec::new(), 0);
    let (mut held, mut held_bytes, mut held_memory) = (Vec::new(), 0, defaults.reservation());
    let _shown = context.show_progress(table.oid, Work::CopyFrom);
    let family = layout.family.as_ref().filter(|_| context.locks_keys());
    let mut locked_leaves = protocol::HashSet::default();
    let may_wait_for_locks = family.is_some() || is_interleaved;
    let mut store = async |operation, rows: &mut Vec<Vec<Value>>, count: &mut u64| -> Outcome<()> {
        for row in rows.drain(..) {
            pace(1);
            memory.add_row(&row)?;
            *count += u64::from(Box::pin(defaults.copy_row(operation, row)).await?);
            if writes_in_batches && count.is_multiple_of(BATCH_ROWS as u64) {
                Box::pin(transaction.at_own_snapshot(defaults.finish())).await?;
                memory.clear();
            }
        }
        Ok(())
    };
    input.begin(client, places.len(), format.is_binary(), may_wait_for_locks);
    loop {
        let data = load.alongside(async { Ok(input.next(context, client).await?) }).await?;
        context.rights.note_news();
        decoder.feed(data.as_deref())?;
        context.count_progress(0, data.as_deref().map_or(0, <[u8]>::len));
        let decoded = loop {
            match decoder.next_row(&mut fields, context) {
                Ok(true) => {}
                ended => break ended,
            }
            pace(1);
            let mut row = Vec::with_capacity(layout.width());
            if places.len() < layout.width() {
                defaults.output(&mut row).await?;
            }
            row.resize(layout.width(), Value::Null);
            places.iter().zip(fields.drain(..)).for_each(|(&place, value)| row[place] = value);
            // A row that has no partition gets its error below.
            if let Some(Ok(leaf)) = family.map(|family| family.route(&row, context))
                && locked_leaves.insert(leaf.layout.table.oid)
            {
                Box::pin(table_locks::lock_further_partition(context, transaction, leaf.layout.table.oid))
                    .await?;
            }
            if let Some(operation) = &operation {
                if holds_rows {
                    held_memory.add_row(&row)?;
                }
                held.push(row);
                held_bytes += decoder.line_bytes;
                if !holds_rows || held.len() >= HELD_ROWS || held_bytes >= HELD_BYTES {
                    store(operation, &mut held, &mut count).await?;
                    held_memory.clear();
                    held_bytes = 0;
                }
                context.count_progress(1, 0);
                continue;
            }
            complete_row(&layout, &mut row, context, |_| false)
                .map_err(|error| decoder.in_last_row(error))?;
            load.push(row).await?;
            context.count_progress(1, 0);
            count += 1;
        };
        // An error in a row that is held comes before that of a later line.
        if let Some(operation) = operation.as_ref().filter(|_| data.is_none() || decoded.is_err()) {
            store(operation, &mut held, &mut count).await?;
        }
        decoded?;
        if data.is_none() {
            if transaction.isolation() == Isolation::ReadCommitted {
                // The rows that are left are judged by all that was committed before they were sent.
                Box::pin(load.alongside(async { Ok(transaction.take_snapshot_for_statement().await?) }))
                    .await?;
            }
            load.finish().await?;
            return defaults.finish().await.map(|()| count);
        }
    }
}
