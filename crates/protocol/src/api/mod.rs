//! What clients and drivers name: requests and replies, a node's settings, and the cluster's identity.

mod config;
mod consumption;
mod identity;
mod idleness;
mod import;
mod lease;
mod publication;
mod reason;
mod requests;
mod share;
mod sharing;
mod shortage;
mod users;
mod version;
mod voids;
mod whereabouts;

pub use config::{Address, Bug, Config, Mode, Profile, Role};
pub use consumption::{Consumption, StoreRequests};
pub use identity::{ClusterIdentity, Epoch, Meeting};
pub use idleness::Idleness;
pub use import::{Extent, FormerCopy, ImportReply, ImportRequest, ImportStage, Offer, Receipt, Source};
pub use lease::{Lease, LeaseReport, ReleaseCause};
pub use publication::Publication;
pub use reason::shortened;
pub(crate) use reason::with_short_reason;
pub use requests::*;
pub use share::{Claim, Priority, Uploader};
pub use sharing::{EVERYBODY, Sharing, SharingChange};
pub use shortage::{Resource, Shortage};
pub use users::{Users, UsersVersion};
pub(crate) use version::Version;
pub use voids::Voids;
pub use whereabouts::Whereabouts;
