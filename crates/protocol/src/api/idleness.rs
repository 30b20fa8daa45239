//! What a node tells its driver of the threads that have no task.

/// What a thread without a task waits for. Where several jobs give a reason, the first in this order counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Idleness {
    /// The state machine has yet to hear that its task has ended.
    Handover,
    /// The node's disk is behind, or tiles are on their way to it or back.
    Disk,
    /// There is no memory for another task, or a job has all the cores that it may use.
    Limits,
    /// A job's input is being opened.
    Input,
    /// Too many entries wait to be saved, or a log is being loaded.
    Logs,
    /// Shards of the first unsaved round wait for borders, or for their last tiles.
    Borders,
    /// This node's part of that round is done, and it may not go on until the round is saved.
    Round,
    /// It has no shard of a job that is running.
    Work,
}
