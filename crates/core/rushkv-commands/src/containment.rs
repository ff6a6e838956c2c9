//! The containment of a panic in a command.
//!
//! A command reads a view and writes only its own output, so its panic leaves nothing inconsistent. If that ended the
//! process, the retries of the request would end one primary after another. Any other panic must end the process.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};

thread_local! {
    static IS_PANIC_CONTAINED: Cell<bool> = const { Cell::new(false) };
}

/// Makes a panic of any thread abort the process, unless it happens in a command.
pub fn install_panic_hook() {
    let report_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report_panic(panic);
        if !IS_PANIC_CONTAINED.get() {
            std::process::abort();
        }
    }));
}

/// Returns the result of `run`, or `None` if it panics. The caller must then discard what `run` has written.
#[inline]
pub(crate) fn contain_panic<T>(run: impl FnOnce() -> T) -> Option<T> {
    let was_contained = IS_PANIC_CONTAINED.replace(true);
    let result = catch_unwind(AssertUnwindSafe(run));
    IS_PANIC_CONTAINED.set(was_contained);
    result.ok()
}
