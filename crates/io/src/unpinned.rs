//! Descriptions of files that do not insist on the files' versions.
//!
//! A copy of a file has the same bytes under a new time. That is good enough only where something else will prove the
//! result, as its digest does for a job that has ended.

use std::cell::Cell;

thread_local! {
    static IS_UNPINNED: Cell<bool> = const { Cell::new(false) };
}

/// Every description that `decode` deserializes will take its files as it finds them.
pub fn decoding<T>(decode: impl FnOnce() -> T) -> T {
    struct Restore(bool);
    impl Drop for Restore {
        fn drop(&mut self) {
            IS_UNPINNED.set(self.0);
        }
    }
    let _restore = Restore(IS_UNPINNED.replace(true));
    decode()
}

/// The default for a description's field. That field is never serialized, so no request can set it.
pub fn is_wanted() -> bool {
    IS_UNPINNED.get()
}
