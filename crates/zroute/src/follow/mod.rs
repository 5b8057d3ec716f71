//! A follower: a copy of an agent's table on a host that is no member. `journal/design/followers.md` has the reasons.
//!
//! The upstream's side is in `agent::followers` and `api::followers`. It keeps only a queue for each follower.

mod fetched_rows;
mod fleet;
mod owner_rows;
mod replica;
mod session;
mod upstream;
pub(crate) mod wire;

pub(crate) use self::replica::Replica;
pub(crate) use self::session::{FollowerStatus, follow_upstreams};
pub(crate) use self::upstream::Connector;
