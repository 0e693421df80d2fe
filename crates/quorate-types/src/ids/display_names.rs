//! The names under which parties and banks are displayed.

use std::cell::RefCell;
use std::fmt;
use std::sync::Arc;

thread_local! {
    static CURRENT_NAMES: RefCell<DisplayNames> = const { RefCell::new(DisplayNames(None)) };
}

/// The names of one roster. An index has a meaning only in its roster, and a process can serve two.
#[derive(Clone, Default)]
pub struct DisplayNames(Option<Arc<NameTables>>);

pub(super) struct NameTables {
    pub parties: Vec<String>,
    pub banks: Vec<String>,
}

impl DisplayNames {
    pub(crate) fn new(parties: Vec<String>, banks: Vec<String>) -> Self {
        Self(Some(Arc::new(NameTables { parties, banks })))
    }

    /// Returns the names of the innermost scope of this thread.
    pub fn get_current() -> Self {
        CURRENT_NAMES.with_borrow(Self::clone)
    }

    /// Calls `run`, during which this thread displays IDs with these names.
    pub fn run_in_scope<T>(&self, run: impl FnOnce() -> T) -> T {
        let outer_names = CURRENT_NAMES.replace(self.clone());
        let output = run();
        CURRENT_NAMES.set(outer_names);
        output
    }
}

pub(super) fn write_display_name(
    formatter: &mut fmt::Formatter<'_>,
    select_names: fn(&NameTables) -> &[String],
    index: usize,
) -> fmt::Result {
    let DisplayNames(tables) = DisplayNames::get_current();
    match (tables.as_ref()).and_then(|tables| select_names(tables).get(index)) {
        Some(name) => formatter.write_str(name),
        None => write!(formatter, "bank-{:02}", index + 1),
    }
}
