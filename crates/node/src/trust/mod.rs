//! Who is a node, who is a user, and how each proves it. `docs/security.md` describes it for operators.
//!
//! A cluster has one secret, the key of its own certificate authority. Whoever holds it is a node.
//!
//! | Module | Purpose |
//! |---|---|
//! | `credentials` | That secret's files, and all that is made from it: certificates, tokens and seals |
//! | `tls` | Both ends of a connection |
//! | `token` | What a user holds: it names the cluster, and proves the user |
//! | `users`, `registry` | The table of users, and how every node comes to have it |

mod credentials;
mod registry;
mod tls;
mod token;
mod users;

pub use credentials::Credentials;
pub(crate) use credentials::Sealer;
pub(crate) use registry::{Grant, Registry, TOKEN_WAIT};
pub use tls::{Identity, foreign_config};
pub use token::Token;
pub(crate) use users::TokenHash;
pub(crate) use users::check_user_name;
pub use users::{Role, User};
