//! Where the gateways' reports have the keys of rows, and what is left of those for a visitor who may not see them.

/// Whether the metric of this name has a key in its label.
pub fn is_in_metric(name: &str) -> bool {
    name.starts_with("gateway_row_contention")
}

/// A row is named by its table, and then by its key in parentheses.
pub fn leave_out(row_or_lock: &mut String) {
    if let Some(start) = row_or_lock.find(" (") {
        row_or_lock.replace_range(start.., " (…)");
    }
}
