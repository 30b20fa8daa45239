//! What clients and nodes say to each other, as JSON. `docs/http-api.md` shows each of these in use.

mod description;
mod events;
mod jobs;
mod nodes;
mod pauses;
mod recovery;
mod text;
mod users;

pub use crate::error::Error;
pub use description::Description;
pub(crate) use events::{Narrator, Position, destination, done};
pub(crate) use jobs::UNKEYED;
pub use jobs::{BestView, EstimateView, Input, JobRequest, JobView, LogLine, OutputView, ShareRequest, State};
pub use nodes::{MemberView, NodeView, UsageView};
pub(crate) use pauses::ToldCauses;
pub(crate) use recovery::RecoverRequest;
pub use recovery::{RecoverView, RecoveryView};
pub use seamline_job::Window;
pub use seamline_protocol::{EVERYBODY, JobId, Priority};
pub use text::{printable, printable_lines};
pub(crate) use users::UserRequest;
