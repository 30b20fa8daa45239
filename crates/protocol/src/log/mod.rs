//! What a node saves, keeps and reads for the cluster: shards' logs and results, and uploaded input.
//!
//! | Module | What it is |
//! |---|---|
//! | [`outbox`], [`loader`] | A runner's side: making entries durable, and getting a log to start from |
//! | [`replica`] | The copies on a core node's disk |
//! | [`packer`], [`reader`] | The same in an object store, which any node writes and reads |
//! | [`folds`] | Folding its logs, which gives way to all else |
//! | [`drafts`], [`outputs`] | Work that is saved there before it is sealed, and outputs that need not be read back |
//! | [`blobs`], [`uploads`] | Uploads on the core nodes, and their copies in the store |
//! | [`migration`], [`mover`] | Copying results and logs into a store that has been added |
//! | [`restore`], [`audit`] | Taking copies back after a recovery, and looking at them from outside |

pub mod audit;
pub mod blobs;
pub mod drafts;
mod folds;
pub mod loader;
pub mod migration;
pub mod mover;
pub mod outbox;
mod outputs;
pub mod packer;
pub mod reader;
pub mod replica;
pub mod restore;
pub mod uploads;
