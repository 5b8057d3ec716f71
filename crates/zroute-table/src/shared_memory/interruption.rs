//! Fault injection for a simulator: interrupts the writer of an anonymous table between two stores, as a kill would.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

thread_local!(static REMAINING_STORE_COUNT: Cell<Option<u32>> = const { Cell::new(None) });

/// The payload of the unwinding.
struct Interruption;

/// Runs `operation` and subtracts its release stores to anonymous tables from `store_count`. Interrupts it before the
/// first such store beyond that count, and returns whether it did.
///
/// An interrupted writer is valid only as the argument of [`crate::Writer::reopen_anonymous`].
pub fn interrupt_after_stores(store_count: &mut u32, operation: impl FnOnce()) -> bool {
    REMAINING_STORE_COUNT.set(Some(*store_count));
    let result = catch_unwind(AssertUnwindSafe(operation));
    *store_count = REMAINING_STORE_COUNT.take().unwrap_or(0);
    result.is_err_and(|payload| payload.is::<Interruption>() || resume_unwind(payload))
}

#[cold]
pub(super) fn count_store() {
    if let Some(store_count) = REMAINING_STORE_COUNT.get() {
        let remaining_count = store_count.checked_sub(1).unwrap_or_else(|| resume_unwind(Box::new(Interruption)));
        REMAINING_STORE_COUNT.set(Some(remaining_count));
    }
}
